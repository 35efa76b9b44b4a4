package dev.hindsight.bench.dashboard;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.answer.Fingerprint;
import java.math.BigDecimal;
import java.math.MathContext;

/** A panel that gives one count as a percentage of another, which has the same keys. */
record Ratio(Aggregation part, Aggregation whole) implements Panel {
  private static final long PART = Fingerprint.hash("part");
  private static final long WHOLE = Fingerprint.hash("whole");
  private static final long PERCENT = Fingerprint.hash("percent");

  static Ratio of(Where part, Where whole, Column... keys) {
    return new Ratio(Aggregation.count(part, keys), Aggregation.count(whole, keys));
  }

  @Override
  public String text(Reports reports, Selection selection) {
    return "SELECT %s?part ?whole (100.0 * ?part / ?whole AS ?percent)\nWHERE {\n%s%s}%s"
        .formatted(
            part.selectedKeys(),
            ("{ " + part.unordered(reports, selection, "part") + " }").indent(2),
            ("{ " + whole.unordered(reports, selection, "whole") + " }").indent(2),
            part.orderByKeys());
  }

  @Override
  public Answer answer(Model model, Selection selection) {
    Groups wholes = whole.groups(model, selection);
    Fingerprint rows = new Fingerprint(model.numbers());
    for (Groups.Group group : part.groups(model, selection).shown()) {
      BigDecimal all = BigDecimal.valueOf(wholes.count(group.key));
      group.addKeysTo(rows);
      rows.number(PART, BigDecimal.valueOf(group.count), true);
      rows.number(WHOLE, all, true);
      if (all.signum() != 0) {
        BigDecimal hundredfold = BigDecimal.valueOf(100L * group.count);
        rows.number(PERCENT, hundredfold.divide(all, MathContext.DECIMAL128), false);
      }
      rows.endRow();
    }
    return rows.answer();
  }
}

package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.HexFormat;
import org.apache.jena.riot.system.RiotChars;

/**
 * Turtle and XML allow less in a blank node's label than N-Triples does, and have no escapes for
 * it. Their answers give such a node another label, which no other node gets.
 */
final class StrictLabels {
  private static final String MARK = "hex-";

  private StrictLabels() {}

  static Slice of(Slice term) {
    if (term.kind() != TermKind.BLANK || isAllowed(term.text())) {
      return term;
    }
    return new Slice()
        .set(
            Term.blank(
                MARK + HexFormat.of().formatHex(term.array(), term.textOffset(), term.end())));
  }

  private static boolean isAllowed(String label) {
    return !label.isEmpty()
        && !label.startsWith(MARK)
        && !label.endsWith(".")
        && RiotChars.isPNChars_U_N(label.codePointAt(0))
        && label.codePoints().allMatch(next -> next == '.' || RiotChars.isPNChars(next));
  }
}

package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.Change.Restock;
import dev.hindsight.faults.history.Digest;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The content of a store that holds nothing else, so that it can be replaced and dropped whole. */
public final class Stock {
  public static final String STORE = "stock";
  static final String QUERY = "SELECT ?lot ?n {?lot <~stocked> ?n}";

  private Stock() {}

  /** The path and parameters of a change that goes by HTTP. */
  public static String target(Restock change) {
    return change.step() == Restock.Step.ROLLBACK
        ? "/rollback?store=" + STORE + "&to=" + change.version() + "&"
        : "/load?store=" + STORE + "&replace=true&";
  }

  static String body(Restock change) {
    return lots(change.step() == Restock.Step.REPLACE ? change.after() : Range.EMPTY)
        .mapToObj(lot -> "<~lot/%d> <~stocked> \"%d\" .\n".formatted(lot, lot))
        .collect(Collectors.joining());
  }

  static Digest rows(Range range) {
    return lots(range)
        .mapToObj(lot -> Digest.ofRow("lot/" + lot + "," + lot))
        .reduce(Digest.NONE, Digest::plus);
  }

  private static LongStream lots(Range range) {
    return LongStream.range(range.first(), range.first() + range.count());
  }
}

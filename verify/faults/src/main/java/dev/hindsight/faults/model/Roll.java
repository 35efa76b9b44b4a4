package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Digest;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One subject with very many values, which under any plan come from one copy of one shard. */
public final class Roll {
  public static final int PARTS = 8;
  private static final int PART_VALUES = 20_000;

  /** Its rows are wide, so that sockets hold few of them. */
  static final String QUERY = "SELECT ?p ?name (?name AS ?again) {<~roll> ?p ?name}";

  private Roll() {}

  static Stream<String> triples(int part) {
    return names(part).map(name -> "<~roll> <~lists> <~" + name + ">");
  }

  static Digest rows(int part) {
    return names(part)
        .map(name -> Digest.ofRow("lists," + name + "," + name))
        .reduce(Digest.NONE, Digest::plus);
  }

  private static Stream<String> names(int part) {
    return IntStream.range(0, PART_VALUES).mapToObj(index -> "name/" + part + "/" + index);
  }
}

package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Digest;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Little data with long answers: a subject's rows times its columns, all from one shard. */
public final class Grids {
  public static final int COUNT = 6;
  public static final int SIDE = 450;

  private Grids() {}

  static String query(long grid) {
    return "SELECT ?r ?c {<~grid/" + grid + "> <~row> ?r; <~column> ?c}";
  }

  static List<String> triples(int grid) {
    return Stream.of("row", "column")
        .flatMap(
            axis ->
                IntStream.range(0, SIDE)
                    .mapToObj(at -> "<~grid/%d> <~%s> <~%s/%d>".formatted(grid, axis, axis, at)))
        .toList();
  }

  static Digest answer() {
    return IntStream.range(0, SIDE * SIDE)
        .mapToObj(cell -> Digest.ofRow("row/" + cell / SIDE + ",column/" + cell % SIDE))
        .reduce(Digest.NONE, Digest::plus);
  }
}

package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Change.Contents;
import dev.hindsight.faults.history.Digest;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The content of the named graphs that the Graph Store Protocol writes: numbered triples, and one
 * with a blank node from each write, so that a POST which is applied twice shows.
 */
final class Graphs {
  private static final String BLANK = "_:b <carries> \"blank\" .";

  private Graphs() {}

  /** N-Triples with relative IRIs. A document has one blank node, whatever its number here. */
  static Stream<String> triples(Contents contents) {
    return Stream.concat(
        LongStream.range(contents.first(), contents.first() + contents.count())
            .mapToObj(number -> "<part/%d> <carries> \"%d\" .".formatted(number, number)),
        Stream.generate(() -> BLANK).limit(contents.blanks()));
  }

  /** A line of N-Triples, or a row of the same three terms. */
  static Digest ofRow(String row) {
    return Digest.ofRow(row.replaceFirst("^_:[^ ,]+", "_").replaceAll("[<>\" ,.]+", " ").strip());
  }

  static Digest rows(Contents contents) {
    return triples(contents).map(Graphs::ofRow).reduce(Digest.NONE, Digest::plus);
  }
}

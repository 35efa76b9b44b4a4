package dev.hindsight.rdf;

/** Hears of what a file holds that is not read. */
public interface OmissionSink {
  /** A file in an archive, whose name gives no syntax. */
  void file(String name);

  /** Such a file that may hold statements, as an inner archive or {@code a.nt.001} does. */
  default void dataFile(String name) {
    file(name);
  }

  /** A key of JSON-LD that is dropped with its value, since no context defines it. */
  void key(String name);
}

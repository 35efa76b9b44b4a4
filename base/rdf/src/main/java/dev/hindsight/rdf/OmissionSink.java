package dev.hindsight.rdf;

/** Hears of what a file holds that is not read. */
public interface OmissionSink {
  /** A file in an archive, whose name gives no syntax. */
  void file(String name);

  /** A key of JSON-LD that is dropped with its value, since no context defines it. */
  void key(String name);
}

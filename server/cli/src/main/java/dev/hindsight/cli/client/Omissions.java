package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;

/** What a write's files held and it did not load. */
final class Omissions {
  private Omissions() {}

  /** Prints those that the write's answer lists. */
  static void report(JsonNode answer) {
    for (JsonNode file : answer.path("ignoredFiles")) {
      System.err.println(
          TextTable.printable("Skipped " + file.asText() + ": its name gives no RDF syntax."));
    }
    for (JsonNode key : answer.path("ignoredKeys")) {
      System.err.println(
          TextTable.printable("Skipped the key " + key + ": no @context defines it."));
    }
  }
}

package dev.hindsight.faults.model;

/** Long texts, of which two still travel with a commit's record. */
final class Ballast {
  static final int LENGTH = 28_000;
  static final String QUERY = "SELECT ?b (STRLEN(?text) AS ?length) {?b <~ballast> ?text}";

  private Ballast() {}

  static String triple(long number) {
    String text = (number + " ").repeat(LENGTH / 2).substring(0, LENGTH);
    return "<~ballast/%d> <~ballast> \"%s\"".formatted(number, text);
  }

  static String row(long number) {
    return "ballast/" + number + "," + LENGTH;
  }
}

package dev.hindsight.faults.model;

/** Texts whose only use is to fill the feed. */
final class Ballast {

  static final String QUERY = "SELECT ?b (STRLEN(?text) AS ?length) {?b <~ballast> ?text}";

  private Ballast() {}

  static String triple(long number, int length) {
    String text = (number + " ").repeat(length / 2).substring(0, length);
    return "<~ballast/%d> <~ballast> \"%s\"".formatted(number, text);
  }

  static String row(long number, int length) {
    return "ballast/" + number + "," + length;
  }
}

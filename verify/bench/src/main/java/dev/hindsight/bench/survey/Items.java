package dev.hindsight.bench.survey;

import java.util.stream.IntStream;

/**
 * Numbered items whose properties follow from their numbers.
 *
 * @param namespace starts every IRI, predicates too, so that no other data is in the way
 */
record Items(String namespace, int count) {
  /** Each name holds this once, and nothing else does, so it counts rows in any format. */
  static final char MARK = '~';

  static final int GROUPS = 100;
  static final int VALUES = 997;

  /** A scrambled word, different for each item. */
  static String name(int item) {
    return MARK + "Name " + Long.toString(Integer.toUnsignedLong(item * 0x9E3779B1), 36);
  }

  /** The steps of the one long chain of {@code :next}. */
  int depth() {
    return count / GROUPS;
  }

  /** How many named graphs there are, one for each of the first items. */
  int documents() {
    return count / 10;
  }

  /** One of them, as it stands in an update. */
  static String document(int number, int edition) {
    return "GRAPH d:%d { i:%d :title '%s'; :edition %d; :cites i:%d }"
        .formatted(number, number, name(number), edition, number / 2);
  }

  IntStream all() {
    return IntStream.range(0, count);
  }

  /** Valid in Turtle and in SPARQL. */
  String prologue() {
    return "PREFIX : <"
        + namespace
        + "> PREFIX i: <"
        + namespace
        + "item/> PREFIX d: <"
        + namespace
        + "doc/> ";
  }

  /** The items that leave {@code part} when divided by {@code parts}, as Turtle. */
  String turtle(int part, int parts) {
    StringBuilder text = new StringBuilder(prologue());
    for (int item = part; item < count; item += parts) {
      text.append("\ni:" + item + " :name '" + name(item) + "'; :value " + item % VALUES);
      text.append("; :group :g" + item % GROUPS + "; :state 0");
      text.append(item > 0 ? "; :parent i:" + (item - 1) / 2 : "");
      text.append(item < depth() ? "; :next i:" + (item + 1) : "").append(" .");
    }
    return text.toString();
  }
}

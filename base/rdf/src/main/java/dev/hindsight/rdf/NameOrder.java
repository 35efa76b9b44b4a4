package dev.hindsight.rdf;

import java.util.Comparator;
import java.util.regex.Pattern;

/** The order of files' names in which 2 comes before 10. */
public final class NameOrder {
  private static final Pattern NUMBER = Pattern.compile("0*(\\d+)");

  public static final Comparator<String> BY_NUMBERS =
      Comparator.comparing(NameOrder::key).thenComparing(Comparator.naturalOrder());

  private NameOrder() {}

  /** Puts each number's length before it. */
  private static String key(String name) {
    return NUMBER.matcher(name).replaceAll(number -> "1".repeat(number.group(1).length()) + "0$1");
  }
}

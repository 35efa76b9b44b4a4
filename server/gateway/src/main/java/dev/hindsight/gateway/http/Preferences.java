package dev.hindsight.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** A list of weighted choices, as in {@code Accept} and {@code Accept-Encoding}. */
public final class Preferences {
  private static final Pattern WEIGHT = Pattern.compile("q=([01](\\.[0-9]*)?|\\.[0-9]+)");

  private record Choice(String value, double weight) {}

  private final List<Choice> choices = new ArrayList<>();

  public Preferences(String header) {
    for (String item : header.toLowerCase(Locale.ROOT).split(",")) {
      String[] parts = item.split(";", -1);
      double weight = 1;
      for (String parameter : parts) {
        String plain = parameter.replace(" ", "");
        if (plain.startsWith("q=") && WEIGHT.matcher(plain).matches()) {
          weight = Double.parseDouble(plain.substring(2));
        }
      }
      choices.add(new Choice(parts[0].strip(), weight));
    }
  }

  /**
   * How much a value is wanted; 0 if not at all. The most specific choice gives the weight, and
   * among equal weights a value that is named beats one that a wildcard covers.
   */
  public double score(String value) {
    String family = value.substring(0, value.indexOf('/') + 1) + "*";
    List<String> ranges = List.of(value, family, "*/*");
    for (int vagueness = 0; vagueness < ranges.size(); vagueness++) {
      for (Choice choice : choices) {
        if (choice.value().equals(ranges.get(vagueness))) {
          return choice.weight() * (1 - vagueness / 1e4);
        }
      }
    }
    return 0;
  }

  public boolean names(String value) {
    return choices.stream().anyMatch(choice -> choice.value().equals(value));
  }
}

package dev.hindsight.conformance.differential;

import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Query texts with holes, such as {@code %edge}. */
final class Templates {
  private static final Pattern HOLE = Pattern.compile("%[a-z]+");

  private Templates() {}

  /** Replaces each hole with a text that is drawn anew, and that may have holes of its own. */
  static String fill(UnaryOperator<String> drawing, String template) {
    return HOLE.matcher(template)
        .replaceAll(hole -> Matcher.quoteReplacement(fill(drawing, drawing.apply(hole.group()))));
  }
}

package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes a literal's value in a way that data seldom has. */
final class Respellings {
  private static final String ZEROS = "00000000000";
  private static final Pattern NUMBER = Pattern.compile("[+-]?()[\\d.]+(?:[eE][+-]?\\d+)?");
  private static final Pattern SECONDS =
      Pattern.compile(".*\\d\\d:\\d\\d:\\d\\d(\\.\\d+)?()(?:Z|[+-]\\d\\d:\\d\\d)?");
  private static final Pattern DURATION = Pattern.compile("-?PT?()\\d.*");
  private static final Pattern UTC = Pattern.compile("(.*)(?:Z|\\+00:00)");

  private Respellings() {}

  /** Null for a term that has one spelling. */
  static @Nullable Term of(Term term) {
    String type = term.kind().isLiteral() ? requireNonNull(term.datatype()) : "";
    if (!type.startsWith(TermKind.XSD)) {
      return null;
    }
    String text = term.text();
    String other =
        switch (type.substring(TermKind.XSD.length())) {
          case "string", "token", "normalizedString", "anyURI", "hexBinary", "base64Binary" -> null;
          case "boolean" ->
              switch (text) {
                case "true" -> "1";
                case "1" -> "true";
                case "false" -> "0";
                default -> "false";
              };
          case "dateTime", "dateTimeStamp", "time" -> withLongerFraction(text);
          case "date", "gYear", "gYearMonth", "gMonth", "gMonthDay", "gDay" ->
              UTC.matcher(text).matches() ? UTC.matcher(text).replaceFirst("$1-00:00") : null;
          case "duration", "dayTimeDuration", "yearMonthDuration" -> withZeros(DURATION, text);
          default -> withZeros(NUMBER, text);
        };
    return other == null ? null : Term.typed(other, type);
  }

  private static @Nullable String withLongerFraction(String text) {
    Matcher time = SECONDS.matcher(text);
    return time.matches()
        ? inserted(text, time.start(2), time.group(1) == null ? ".00000" : "00")
        : null;
  }

  private static @Nullable String withZeros(Pattern form, String text) {
    Matcher place = form.matcher(text);
    return place.matches() ? inserted(text, place.start(1), ZEROS) : null;
  }

  private static String inserted(String text, int at, String more) {
    return text.substring(0, at) + more + text.substring(at);
  }
}

package dev.hindsight.functions;

import dev.hindsight.core.Term;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The string functions of the {@link FunctionLibrary}. Null stands for an error. */
final class Texts {
  private static final Pattern SPACES = Pattern.compile("[ \\t\\r\\n]+");
  private static final int DROPPED = -1;

  private Texts() {}

  /** Unlike CONCAT, it takes numbers and IRIs too. */
  static @Nullable Term join(Term separator, List<Term> values) {
    StringJoiner joined = new StringJoiner(separator.text());
    for (Term value : values) {
      if (Strings.str(value) == null) {
        return null;
      }
      Strings.checkLength(joined.add(value.text()).length());
    }
    return Term.string(joined.toString());
  }

  /** XPath casts each value, so 1.0 gives "1". */
  static @Nullable Term concat(Term[] values) {
    List<Term> texts =
        Stream.of(values).flatMap(it -> Stream.ofNullable(Casts.toText(it))).toList();
    return texts.size() < values.length ? null : join(Strings.EMPTY, texts);
  }

  static @Nullable Term compare(Term left, Term right) {
    return Strings.isString(left) && Strings.isString(right)
        ? Term.integer(
            Integer.signum(Term.string(left.text()).compareTo(Term.string(right.text()))))
        : null;
  }

  static @Nullable Term normalizeSpace(Term term) {
    return Strings.map(term, text -> SPACES.matcher(text).replaceAll(" ").trim());
  }

  static @Nullable Term normalizeUnicode(Term[] values) {
    String name = values.length > 1 ? values[1].text().trim().toUpperCase(Locale.ROOT) : "NFC";
    for (Normalizer.Form form : Normalizer.Form.values()) {
      if (form.name().equals(name)) {
        return Strings.map(values[0], text -> LongStrings.normalize(text, form));
      }
    }
    return name.isEmpty() ? Strings.map(values[0], text -> text) : null;
  }

  /** Replaces each character of the second string by the one at its place in the third, if any. */
  static @Nullable Term translate(Term[] values) {
    if (!List.of(values).stream().allMatch(Strings::isString)) {
      return null;
    }
    int[] from = values[1].text().codePoints().toArray();
    int[] to = values[2].text().codePoints().toArray();
    Map<Integer, Integer> replacements = new HashMap<>();
    for (int i = 0; i < from.length; i++) {
      replacements.putIfAbsent(from[i], i < to.length ? to[i] : DROPPED);
    }
    StringBuilder result = new StringBuilder();
    values[0]
        .text()
        .codePoints()
        .map(next -> replacements.getOrDefault(next, next))
        .filter(next -> next != DROPPED)
        .forEach(result::appendCodePoint);
    return Strings.like(values[0], result.toString());
  }

  /** Jena's substring: from a place counted from 0, up to another. */
  static @Nullable Term between(Term[] values) {
    Numeric from = Numeric.of(values[1]);
    Numeric to = values.length > 2 ? Numeric.of(values[2]) : Numeric.ofInteger(Integer.MAX_VALUE);
    Numeric first = from == null ? null : from.apply('+', Numeric.ofInteger(1));
    Numeric length = from == null || to == null ? null : to.apply('-', from);
    return first == null || length == null
        ? null
        : Strings.substring(new Term[] {values[0], first.term(), length.term()});
  }
}

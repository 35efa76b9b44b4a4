package dev.hindsight.functions;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The functions that are named by IRIs: the casts, and those of XPath and of Jena. */
public final class FunctionLibrary {
  private static final String FN = "http://www.w3.org/2005/xpath-functions#";
  static final String FORMAT_NUMBER = FN + "format-number";
  private static final String MATH = "http://www.w3.org/2005/xpath-functions/math#";
  private static final String JENA = "http://jena.apache.org/ARQ/function#";
  private static final String OLD_JENA = "http://jena.hpl.hp.com/ARQ/function#";
  private static final int ANY = Integer.MAX_VALUE;
  private static final Map<String, Entry> ENTRIES = new HashMap<>();

  /** A function of terms. Null stands for an error. */
  interface Body {
    @Nullable Term apply(Term[] values);
  }

  /** It is either another name of a built-in function, or has a body. */
  private record Entry(int fewest, int most, @Nullable String builtIn, @Nullable Body body) {}

  static {
    strings();
    numbers();
    times();
    alias(FN + "not", 1, 1, "!");
    define(FN + "boolean", 1, 1, in -> TermFunctions.truth(in[0]));
    define(FN + "true", 0, 0, _ -> Term.TRUE);
    define(FN + "false", 0, 0, _ -> Term.FALSE);
    define(JENA + "localname", 1, 1, in -> TermFunctions.partOfIri(in[0], true));
    define(JENA + "namespace", 1, 1, in -> TermFunctions.partOfIri(in[0], false));
  }

  private FunctionLibrary() {}

  private static void strings() {
    alias(FN + "string", 1, 1, "str");
    alias(FN + "string-length", 1, 1, "strlen");
    alias(FN + "substring", 2, 3, "substr");
    alias(FN + "upper-case", 1, 1, "ucase");
    alias(FN + "lower-case", 1, 1, "lcase");
    alias(FN + "contains", 2, 2, "contains");
    alias(FN + "starts-with", 2, 2, "strstarts");
    alias(FN + "ends-with", 2, 2, "strends");
    alias(FN + "substring-before", 2, 2, "strbefore");
    alias(FN + "substring-after", 2, 2, "strafter");
    alias(FN + "encode-for-uri", 1, 1, "encode_for_uri");
    alias(FN + "matches", 2, 3, "regex");
    alias(FN + "replace", 3, 4, "replace");
    define(FN + "concat", 0, ANY, Texts::concat);
    define(FN + "compare", 2, 2, in -> Texts.compare(in[0], in[1]));
    define(FN + "normalize-space", 1, 1, in -> Texts.normalizeSpace(in[0]));
    define(FN + "normalize-unicode", 1, 2, Texts::normalizeUnicode);
    define(FN + "translate", 3, 3, Texts::translate);
    define(FORMAT_NUMBER, 2, 2, in -> NumberPicture.format(in[0], in[1]));
    define(JENA + "strjoin", 1, ANY, in -> Texts.join(in[0], List.of(in).subList(1, in.length)));
    define(JENA + "substr", 2, 3, Texts::between);
    define(JENA + "substring", 2, 3, Texts::between);
  }

  private static void numbers() {
    alias(FN + "abs", 1, 1, "abs");
    alias(FN + "ceiling", 1, 1, "ceil");
    alias(FN + "floor", 1, 1, "floor");
    define(FN + "round", 1, 2, in -> Arithmetic.round(in, false));
    define(FN + "round-half-to-even", 1, 2, in -> Arithmetic.round(in, true));
    define(FN + "numeric-mod", 2, 2, in -> Arithmetic.divide(in[0], in[1], true));
    define(FN + "numeric-integer-divide", 2, 2, in -> Arithmetic.divide(in[0], in[1], false));
    define(JENA + "min", 2, 2, in -> Arithmetic.extreme(in[0], in[1], true));
    define(JENA + "max", 2, 2, in -> Arithmetic.extreme(in[0], in[1], false));
    define(MATH + "pi", 0, 0, _ -> Numeric.ofDouble(Math.PI).term());
    define(JENA + "pi", 0, 0, _ -> Numeric.ofDouble(Math.PI).term());
    define(JENA + "e", 0, 0, _ -> Numeric.ofDouble(Math.E).term());
    // StrictMath gives the same bits on every node, so no plan changes a result.
    define(MATH + "pow", 2, 2, in -> Arithmetic.real(in[0], in[1], Arithmetic::power));
    define(MATH + "atan2", 2, 2, in -> Arithmetic.real(in[0], in[1], StrictMath::atan2));
    real(MATH + "exp", StrictMath::exp);
    real(MATH + "exp10", power -> StrictMath.pow(10, power));
    real(MATH + "log", StrictMath::log);
    real(MATH + "log10", StrictMath::log10);
    real(MATH + "sqrt", StrictMath::sqrt);
    real(JENA + "sqrt", StrictMath::sqrt);
    real(MATH + "sin", StrictMath::sin);
    real(MATH + "cos", StrictMath::cos);
    real(MATH + "tan", StrictMath::tan);
    real(MATH + "asin", StrictMath::asin);
    real(MATH + "acos", StrictMath::acos);
    real(MATH + "atan", StrictMath::atan);
  }

  private static void times() {
    for (String type : List.of("dateTime", "date", "time", "duration")) {
      for (String field : List.of("year", "month", "day")) {
        alias(FN + field + "-from-" + type, 1, 1, field);
        alias(FN + field + "s-from-" + type, 1, 1, field);
      }
      for (String field : List.of("hours", "minutes", "seconds", "timezone")) {
        alias(FN + field + "-from-" + type, 1, 1, field);
      }
      define(FN + "adjust-" + type + "-to-timezone", 1, 2, Times::adjust);
    }
    define(JENA + "adjust-to-timezone", 1, 2, Times::adjust);
    define(FN + "dateTime", 2, 2, Times::combine);
    define(FN + "implicit-timezone", 0, 0, _ -> DurationValue.ofSeconds(BigDecimal.ZERO).term());
    alias(FN + "current-dateTime", 0, 0, "now");
    alias(JENA + "now", 0, 0, "now");
  }

  private static void alias(String iri, int fewest, int most, String builtIn) {
    ENTRIES.put(iri, new Entry(fewest, most, builtIn, null));
  }

  private static void define(String iri, int fewest, int most, Body body) {
    ENTRIES.put(iri, new Entry(fewest, most, null, body));
  }

  private static void real(String iri, DoubleUnaryOperator function) {
    define(iri, 1, 1, in -> Arithmetic.real(in[0], in[0], (x, _) -> function.applyAsDouble(x)));
  }

  private static @Nullable Entry find(String iri) {
    return Casts.isTarget(iri)
        ? new Entry(1, 1, null, in -> Casts.cast(in[0], iri))
        : ENTRIES.get(iri.replace(OLD_JENA, JENA));
  }

  /** The built-in function that a call of this IRI means, or else the IRI. */
  public static String canonicalName(String iri, int arguments) {
    Entry entry = find(iri);
    return entry != null
            && entry.builtIn != null
            && arguments >= entry.fewest
            && arguments <= entry.most
        ? entry.builtIn
        : iri;
  }

  /**
   * What a call under its {@link #canonicalName} computes.
   *
   * @throws HindsightException if there is no such function, or it takes other arguments
   */
  static Body body(String iri, int arguments) {
    Entry entry = find(iri);
    if (entry == null) {
      throw new HindsightException(ErrorCode.UNSUPPORTED, "unknown function <" + iri + ">");
    }
    if (entry.body == null || arguments < entry.fewest || arguments > entry.most) {
      String takes =
          entry.fewest
              + (entry.most == entry.fewest
                  ? ""
                  : entry.most == ANY ? " or more" : " or " + entry.most);
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          String.format(Locale.ROOT, "<%s> takes %s arguments, not %d", iri, takes, arguments));
    }
    return entry.body;
  }
}

package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/** What a term must satisfy to be stored, whichever way it comes in. */
public final class TermRules {
  public static final int MAX_TERM_BYTES = 16 << 20;

  static final String TOO_LARGE = "a term is over the limit of 16 MiB";

  private static final boolean[] IRI_BYTES = new boolean[256];

  static {
    for (int unit = '!'; unit < IRI_BYTES.length; unit++) {
      IRI_BYTES[unit] = "<>\"{}|^`\\".indexOf(unit) < 0;
    }
  }

  private TermRules() {}

  /** Says what is wrong with an encoded term, or returns null. */
  public static @Nullable String problem(Slice term) {
    if (term.length() > MAX_TERM_BYTES) {
      return TOO_LARGE;
    }
    return switch (term.kind()) {
      case IRI -> iriProblem(term.array(), term.offset() + 1, term.end());
      case TYPED -> iriProblem(term.array(), term.offset() + 1, term.textOffset() - 1);
      case LANGUAGE -> Term.isLanguageTag(term.qualifier()) ? null : badLanguage(term.qualifier());
      default -> null;
    };
  }

  /**
   * The IRI of a request's parameter.
   *
   * @throws HindsightException if it is not a valid absolute IRI
   */
  public static Term iri(String text) {
    Term term = Term.iri(text);
    String problem = problem(new Slice().set(term));
    if (problem != null) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, problem);
    }
    return term;
  }

  /**
   * The term of a request's parameter, in N-Triples syntax. A blank node keeps its label.
   *
   * @throws HindsightException if it is anything but one term
   */
  public static Term term(String parameter, String text) {
    Document document = new Document(parameter, Syntax.N_TRIPLES, null, null);
    try {
      return new LineParser(document, "", (_, _, _, _) -> {})
          .parseTerm((text + "\n").getBytes(UTF_8));
    } catch (LineParser.BadLine bad) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "'%.100s' must be one term of N-Triples, such as <urn:a>, \"a\"@en or \"1\"^^<DATATYPE>: %s"
              .formatted(parameter, bad.getMessage()));
    }
  }

  /** Whether an IRI has a scheme. Such a one is kept as it is written. */
  public static boolean isAbsolute(String iri) {
    byte[] scheme = iri.substring(0, iri.indexOf(':') + 1).getBytes(UTF_8);
    return hasScheme(scheme, 0, scheme.length);
  }

  static String badLanguage(String tag) {
    return "'%.40s' is not a language tag, such as en or en-GB".formatted(tag);
  }

  static boolean isIriByte(byte unit) {
    return IRI_BYTES[unit & 0xff];
  }

  static @Nullable String iriProblem(byte[] array, int start, int end) {
    for (int at = start; at < end; at++) {
      if (!isIriByte(array[at])) {
        String what =
            array[at] == ' ' ? "a space" : "the character U+%04X".formatted((int) array[at]);
        return "the IRI %s holds %s; write it as %%%02X"
            .formatted(excerpt(array, start, end), what, array[at]);
      }
    }
    return hasScheme(array, start, end)
        ? null
        : "the IRI " + excerpt(array, start, end) + " is relative, and there is no base";
  }

  static boolean hasScheme(byte[] array, int start, int end) {
    for (int at = start; at < end; at++) {
      byte unit = array[at];
      if (!isLetter(unit)) {
        if (at == start || unit == ':') {
          return at > start;
        }
        if (!isDigit(unit) && unit != '+' && unit != '-' && unit != '.') {
          return false;
        }
      }
    }
    return false;
  }

  static boolean isLetter(byte unit) {
    return (unit | 0x20) >= 'a' && (unit | 0x20) <= 'z';
  }

  static boolean isDigit(byte unit) {
    return unit >= '0' && unit <= '9';
  }

  private static String excerpt(byte[] array, int start, int end) {
    return "<" + new String(array, start, Math.min(end - start, 200), UTF_8) + ">";
  }
}

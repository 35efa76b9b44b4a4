package dev.hindsight.functions;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The string functions, on UTF-8 bytes where they can be. Null stands for an error. */
final class Strings {
  static final Term EMPTY = Term.string("");

  /** The longest string that an expression may build. */
  static final int MAX_LENGTH = 64 << 20;

  private static final HexFormat PERCENT = HexFormat.of().withUpperCase();

  private Strings() {}

  /** Where the text starts in the term's bytes. */
  static int start(Term term) {
    return new Slice().set(term).textOffset();
  }

  static boolean isString(Term term) {
    return term.kind() == TermKind.STRING || term.kind() == TermKind.LANGUAGE;
  }

  static void checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new HindsightException(
          ErrorCode.MEMORY_LIMIT, "an expression builds a string longer than 64 MiB");
    }
  }

  /** A string with the model's language tag, if it has one. */
  static Term like(Term model, String text) {
    return model.kind() == TermKind.LANGUAGE
        ? Term.of(TermKind.LANGUAGE, model.language() + '\0' + text)
        : Term.string(text);
  }

  static @Nullable Term str(Term term) {
    if (term.kind() == TermKind.BLANK) {
      return null;
    }
    byte[] bytes = Arrays.copyOfRange(term.bytes(), start(term) - 1, term.bytes().length);
    bytes[0] = TermKind.STRING.tag();
    return Term.wrap(bytes);
  }

  static @Nullable Term map(Term term, UnaryOperator<String> function) {
    return isString(term) ? like(term, function.apply(term.text())) : null;
  }

  static @Nullable Term length(Term term) {
    String text = term.text();
    return isString(term) ? Term.integer(text.codePointCount(0, text.length())) : null;
  }

  static @Nullable Term substring(Term[] values) {
    Numeric from = Numeric.of(values[1]);
    Numeric length = values.length > 2 ? Numeric.of(values[2]) : from;
    if (!isString(values[0]) || from == null || length == null) {
      return null;
    }
    String text = values[0].text();
    double first = Numeric.roundHalfUp(from.promoted(Numeric.Type.DOUBLE)) - 1;
    double end =
        values.length > 2
            ? first + Numeric.roundHalfUp(length.promoted(Numeric.Type.DOUBLE))
            : Double.POSITIVE_INFINITY;
    int low = (int) Math.max(first, 0);
    int high = (int) Math.min(end, text.codePointCount(0, text.length()));
    return like(
        values[0],
        low < high && !Double.isNaN(first)
            ? text.substring(text.offsetByCodePoints(0, low), text.offsetByCodePoints(0, high))
            : "");
  }

  static @Nullable Boolean startsWith(Term text, Term part) {
    return compatible(text, part) ? Boolean.valueOf(occursAt(text, start(text), part)) : null;
  }

  static @Nullable Boolean endsWith(Term text, Term part) {
    int at = text.bytes().length - (part.bytes().length - start(part));
    return compatible(text, part)
        ? Boolean.valueOf(at >= start(text) && occursAt(text, at, part))
        : null;
  }

  static @Nullable Boolean contains(Term text, Term part) {
    return compatible(text, part)
        ? Boolean.valueOf(LongStrings.indexOf(text.text(), part.text()) >= 0)
        : null;
  }

  /** STRBEFORE or STRAFTER. */
  static @Nullable Term beside(Term term, Term partTerm, boolean before) {
    if (!compatible(term, partTerm)) {
      return null;
    }
    String text = term.text();
    String part = partTerm.text();
    int at = LongStrings.indexOf(text, part);
    if (at < 0) {
      return EMPTY;
    }
    return like(term, before ? text.substring(0, at) : text.substring(at + part.length()));
  }

  static @Nullable Term encodeForUri(Term term) {
    if (!isString(term)) {
      return null;
    }
    StringBuilder encoded = new StringBuilder();
    for (byte next : term.text().getBytes(UTF_8)) {
      if (next > 0 && (Character.isLetterOrDigit(next) || "-_.~".indexOf(next) >= 0)) {
        encoded.append((char) next);
      } else {
        PERCENT.toHexDigits(encoded.append('%'), next);
      }
    }
    checkLength(encoded.length());
    return Term.string(encoded.toString());
  }

  static @Nullable Term concat(Term[] values) {
    Term model = values.length == 0 ? EMPTY : values[0];
    StringBuilder joined = new StringBuilder();
    for (Term value : values) {
      if (!isString(value)) {
        return null;
      }
      if (!value.language().equals(model.language())) {
        model = EMPTY;
      }
      checkLength((long) joined.length() + value.bytes().length);
      joined.append(value.text());
    }
    return like(model, joined.toString());
  }

  static @Nullable Boolean languageMatches(Term tagTerm, Term rangeTerm) {
    if (tagTerm.kind() != TermKind.STRING || rangeTerm.kind() != TermKind.STRING) {
      return null;
    }
    String tag = tagTerm.text();
    String range = rangeTerm.text();
    if (range.equals("*")) {
      return !tag.isEmpty();
    }
    return tag.regionMatches(true, 0, range, 0, range.length())
        && (tag.length() == range.length() || tag.charAt(range.length()) == '-');
  }

  static @Nullable Term digest(Term term, String algorithm) {
    if (term.kind() != TermKind.STRING) {
      return null;
    }
    try {
      MessageDigest digest = MessageDigest.getInstance(algorithm);
      digest.update(term.bytes(), 1, term.bytes().length - 1);
      return Term.string(HexFormat.of().formatHex(digest.digest()));
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException(missing);
    }
  }

  private static boolean compatible(Term text, Term part) {
    return isString(text)
        && (part.kind() == TermKind.STRING
            || (part.kind() == TermKind.LANGUAGE && part.language().equals(text.language())));
  }

  private static boolean occursAt(Term text, int at, Term part) {
    int from = start(part);
    int end = at + part.bytes().length - from;
    return end <= text.bytes().length
        && Arrays.equals(text.bytes(), at, end, part.bytes(), from, part.bytes().length);
  }
}

package dev.hindsight.gateway.outbound;

import dev.hindsight.core.Term;
import dev.hindsight.rdf.BlankLabels;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the solutions of a SELECT as they arrive, and fails on whatever its format does not allow.
 * Jena's readers pass over bad bytes, an error among the solutions, and all that follows them.
 */
abstract class ResultReader {
  private final String blankPrefix = BlankLabels.freshPrefix();
  private Function<String, Term> blanks = label -> BlankLabels.labelled(blankPrefix, label);
  private long spelling;

  /** A hash of how the terms that were read since the last call were written, in any order. */
  final long takeSpelling() {
    long taken = spelling;
    spelling = 0;
    return taken;
  }

  /** Has the blank nodes of later solutions made by a function of their labels. */
  final void labelWith(Function<String, Term> given) {
    blanks = given;
  }

  /** Null at the end, once the rest of the input has been found in order. */
  abstract @Nullable Map<String, Term> next() throws IOException;

  /** A blank node's label means one node within one answer. */
  final Term term(
      @Nullable String type,
      @Nullable String value,
      @Nullable String language,
      @Nullable String datatype)
      throws IOException {
    require(value != null, "a term has no value");
    String text = whole(String.valueOf(value));
    spelling += Objects.hash(text, language, datatype);
    return switch (String.valueOf(type)) {
      case "uri" -> Term.iri(text);
      case "bnode" -> blanks.apply(text);
      case "literal", "typed-literal" ->
          language != null && !language.isEmpty()
              ? Term.language(text, whole(language))
              : datatype != null ? Term.typed(text, whole(datatype)) : Term.string(text);
      default -> throw new IOException("a term has the type " + type);
    };
  }

  static void require(boolean condition, String problem) throws IOException {
    if (!condition) {
      throw new IOException(problem);
    }
  }

  private static String whole(String text) throws IOException {
    // A stream of code points here costs more than all the rest of the reading.
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at))) {
        require(
            Character.isSupplementaryCodePoint(text.codePointAt(at)),
            "an escape names no Unicode character");
        at++;
      }
    }
    return text;
  }
}

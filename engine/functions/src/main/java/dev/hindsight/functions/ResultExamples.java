package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import org.jspecify.annotations.Nullable;

/** For each function whose results are all of one kind, a term of that kind. */
final class ResultExamples {
  private static final Term IRI = Term.iri("urn:example");
  private static final Term NUMBER = Term.integer(1);
  private static final Term MOMENT = Term.of(TermKind.DATE_TIME, "2000-01-01T00:00:00Z");

  private ResultExamples() {}

  /** Null if the kind depends on the arguments. A string stands for those of any language. */
  static @Nullable Term of(String function) {
    return switch (function) {
      case "iri", "uri", "datatype", "uuid" -> IRI;
      case "str",
          "lang",
          "strlang",
          "ucase",
          "lcase",
          "substr",
          "strbefore",
          "strafter",
          "concat",
          "replace",
          "encode_for_uri",
          "struuid",
          "tz",
          "md5",
          "sha1",
          "sha256",
          "sha384",
          "sha512" ->
          Strings.EMPTY;
      case "strlen",
          "abs",
          "ceil",
          "floor",
          "round",
          "rand",
          "year",
          "month",
          "day",
          "hours",
          "minutes",
          "seconds" ->
          NUMBER;
      case "now" -> MOMENT;
      default ->
          function.startsWith(TermKind.XSD) && Casts.isTarget(function)
              ? Casts.cast(DateTimeType.named(function) == null ? NUMBER : MOMENT, function)
              : null;
    };
  }
}

package dev.hindsight.functions;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.text.Search;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * A call, with what is known of its arguments before the query runs.
 *
 * <p>SPARQL turns a failing call into a dropped row, so one that fails on every row would give an
 * empty answer that looks true. Such a call is refused. A call of constants alone, such as {@code
 * 1/0}, is how SPARQL writes "unbound", and is left to fail.
 *
 * @param arguments null for each that varies
 * @param producers for each argument the function that computes it, or null
 */
public record KnownCall(
    String function, List<@Nullable Argument> arguments, List<@Nullable String> producers) {
  private static final Set<String> ORDERINGS = Set.of("<", "<=", ">", ">=");
  private static final Set<String> ON_VALUES =
      Set.of("=", "!=", "<", "<=", ">", ">=", "+", "-", "*", "/");
  private static final Set<String> ON_STRINGS =
      Set.of("contains", "strstarts", "strends", "strbefore", "strafter", "concat", "langmatches");
  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/");
  private static final Set<String> ON_SECOND_ARGUMENT = Set.of("substr", "strlang", "strdt");
  private static final Pattern NEAR_XSD =
      Pattern.compile("(?i)https?://www\\.w3\\.org/2001/XMLSchema[#/]?\\w+");
  private static final int MAX_QUOTED = 200;

  /**
   * A constant.
   *
   * @param cast the function of one argument around it, if there is one
   */
  public record Argument(Term term, @Nullable String cast) {}

  /** Whether some constants, or the name itself, could make {@link #check} refuse this call. */
  public boolean needsCheck() {
    boolean mixed = arguments.contains(null) && arguments.stream().anyMatch(it -> it != null);
    return function.contains(":")
        || isRegex()
        || (ORDERINGS.contains(function) && (example(0) != null || example(1) != null))
        || (mixed
            && (ON_VALUES.contains(function)
                || ON_STRINGS.contains(function)
                || ON_SECOND_ARGUMENT.contains(function)));
  }

  /** This call with other constants. */
  public KnownCall replacing(UnaryOperator<Term> replacement) {
    List<@Nullable Argument> replaced = new ArrayList<>(arguments.size());
    for (Argument it : arguments) {
      replaced.add(it == null ? null : new Argument(replacement.apply(it.term), it.cast));
    }
    return new KnownCall(function, replaced, producers);
  }

  /** Throws, and names the cause, if no row can give this call a value. */
  public void check() {
    if (function.contains(":")) {
      FunctionLibrary.body(function, arguments.size());
      checkPicture();
    } else if (function.equals(Search.MATCHES)) {
      Search.of(Objects.requireNonNull(constant(1)));
    } else if (isRegex()) {
      checkRegex();
    } else {
      for (int i = 0; i < arguments.size(); i++) {
        Term constant = constant(i);
        if (constant != null && !ON_SECOND_ARGUMENT.contains(function)) {
          checkOperand(constant);
        } else if (constant != null && i > 0) {
          checkLaterArgument(constant);
        }
      }
      if (ORDERINGS.contains(function)) {
        checkOrder();
      }
    }
  }

  private void checkOrder() {
    Term left = orderedExample(0);
    Term right = orderedExample(1);
    if (left != null
        && right != null
        && !(Strings.isString(left) && Strings.isString(right))
        && !Comparisons.haveOrder(left, right)) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          name(0)
              + " and "
              + name(1)
              + " are of different types, which "
              + function
              + " cannot compare; cast one, or use STR()");
    }
  }

  /** A term of the argument's kind, if that is known. It throws if the kind has no order. */
  private @Nullable Term orderedExample(int index) {
    Term constant = constant(index);
    Term term = constant == null ? example(index) : constant;
    if (term != null && !Comparisons.haveOrder(term, term)) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          name(index)
              + " has no order under "
              + function
              + "; to compare texts, use STR() on both sides");
    }
    return term;
  }

  /** A term of the kind that a varying argument is computed to be. */
  private @Nullable Term example(int index) {
    String producer = producers.get(index);
    return producer == null || arguments.get(index) != null ? null : ResultExamples.of(producer);
  }

  private String name(int index) {
    Term constant = constant(index);
    return constant == null
        ? "the result of " + producers.get(index) + "()"
        : brief(constant.toString());
  }

  /**
   * Refuses arithmetic on what is neither a number nor a time. Queries provoke errors that way, but
   * an update that deletes old values would get no new ones.
   */
  public void checkArithmetic() {
    for (int i = 0; ARITHMETIC.contains(function) && i < arguments.size(); i++) {
      Term constant = constant(i);
      if (constant != null
          && Numeric.of(constant) == null
          && DateTimeValue.of(constant) == null
          && DurationValue.of(constant) == null) {
        throw refusal(constant, "is no number, date or duration; to join strings, use CONCAT()");
      }
    }
  }

  private void checkPicture() {
    Term picture = function.equals(FunctionLibrary.FORMAT_NUMBER) ? constant(1) : null;
    if (picture != null && NumberPicture.format(Term.integer(0), picture) == null) {
      throw refusal(picture, "is not one of XPath's pictures, such as \"#,##0.00\" or \"0.0e0\"");
    }
  }

  private void checkLaterArgument(Term constant) {
    if (function.equals("substr") && Numeric.of(constant) == null) {
      throw refusal(constant, "is not a number, which SUBSTR needs");
    } else if (function.equals("strlang")
        && TermFunctions.tagged(Strings.EMPTY, constant) == null) {
      throw refusal(constant, "is not a language tag, such as \"en-US\"");
    } else if (function.equals("strdt") && TermFunctions.typed(Strings.EMPTY, constant) == null) {
      throw refusal(constant, "is not the IRI of a datatype");
    }
  }

  /** Whether it is put in order or computed with, and its type is a slip for one of XSD's. */
  private boolean hasMisspeltType(Term constant) {
    String type = constant.datatype();
    if (constant.kind() != TermKind.TYPED
        || type == null
        || function.equals("=")
        || function.equals("!=")) {
      return false;
    }
    return !Casts.isTarget(type) && NEAR_XSD.matcher(type).matches();
  }

  private boolean isRegex() {
    return function.equals("regex") || function.equals("replace");
  }

  private @Nullable Term constant(int index) {
    Argument argument = arguments.get(index);
    if (argument == null || argument.cast == null) {
      return argument == null ? null : argument.term;
    }
    if (!Casts.isTarget(argument.cast)) {
      return null;
    }
    Term cast = Casts.cast(argument.term, argument.cast);
    if (cast == null) {
      throw refusal(argument.term, "cannot be cast to <" + argument.cast + ">");
    }
    return cast;
  }

  private void checkOperand(Term constant) {
    if (ON_STRINGS.contains(function)) {
      checkString(constant);
    } else if (DateTimeType.of(constant) != null
        ? DateTimeValue.of(constant) == null
        : DurationValue.Type.named(constant.datatype()) != null
            && DurationValue.of(constant) == null) {
      throw refusal(constant, "is not a well-formed value of its type");
    } else if (hasMisspeltType(constant)) {
      throw refusal(constant, "has a type with no order or arithmetic; check its spelling");
    }
  }

  private void checkString(Term constant) {
    if (!Strings.isString(constant)) {
      throw refusal(
          constant,
          "is not a string, which " + function.toUpperCase(Locale.ROOT) + " needs; use STR()");
    }
  }

  private void checkRegex() {
    int flagsAt = function.equals("regex") ? 2 : 3;
    Term source = constant(1);
    Term flags = arguments.size() > flagsAt ? constant(flagsAt) : Strings.EMPTY;
    Term replacement = flagsAt == 3 ? constant(2) : null;
    for (Term constant : new Term[] {source, flags, replacement}) {
      if (constant != null) {
        checkString(constant);
      }
    }
    if (flags == null) {
      return;
    }
    Term pattern = source == null ? Strings.EMPTY : source;
    boolean usual = flags.equals(Strings.EMPTY) || flags.text().equals("i");
    try {
      if (!usual || !WordSearch.isPlainWords(pattern.text())) {
        RegexDialect.compile(pattern.text(), flags.text());
      }
    } catch (PatternSyntaxException malformed) {
      throw refusal(pattern, "is not a regular expression: " + brief(malformed.getDescription()));
    }
    if (replacement != null
        && !flags.text().contains("q")
        && !Regex.isReplacement(replacement.text())) {
      throw refusal(replacement, "is not a replacement: write \\$ for $ and \\\\ for \\");
    }
  }

  private static HindsightException refusal(Term constant, String fault) {
    return new HindsightException(ErrorCode.BAD_REQUEST, brief(constant.toString()) + " " + fault);
  }

  private static String brief(String text) {
    return text.length() <= MAX_QUOTED ? text : text.substring(0, MAX_QUOTED) + "...";
  }
}

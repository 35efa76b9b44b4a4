package dev.hindsight.functions;

import static dev.hindsight.functions.Comparison.EQUAL;
import static dev.hindsight.functions.Comparison.GREATER;
import static dev.hindsight.functions.Comparison.LESS;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Formula.Calculation;
import dev.hindsight.functions.Formula.Condition;
import dev.hindsight.text.Search;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compiles expressions: the table from each function's name to its meaning. */
final class Formulas {
  private static final int MAX_UNHASHED = 8;

  /** The key of a formula that has several variables, or draws a value. */
  private static final int WHOLE_ROW = -2;

  private Formulas() {}

  private interface Unary {
    @Nullable Term apply(Term value);
  }

  private interface Binary {
    @Nullable Term apply(Term left, Term right);
  }

  private interface Relation {
    @Nullable Boolean holds(Term left, Term right);
  }

  private interface Variadic {
    @Nullable Term apply(Row row, Term[] values);
  }

  /**
   * A formula and what decides its value.
   *
   * @param key its one variable, {@link Memoized#NO_SLOT}, or {@link #WHOLE_ROW}
   */
  private record Keyed(Formula formula, int key) {
    /** A call that is slower than a look-up in a cache goes through one. */
    Formula memoized() {
      boolean isQuick =
          formula instanceof Formula.Column
              || formula instanceof Formula.Fixed
              || formula instanceof Comparison
              || formula instanceof WordSearch
              || formula instanceof TagCondition
              || formula instanceof TextScore;
      return isQuick || key == WHOLE_ROW ? formula : new Memoized(formula, key);
    }
  }

  /** Each largest part that has fewer variables than the call around it is {@link Memoized}. */
  static Formula compile(Expression expression) {
    return keyed(expression).formula;
  }

  /** As {@link #compile}, for a caller that does not remember the whole expression's values. */
  static Formula memoized(Expression expression) {
    return keyed(expression).memoized();
  }

  private static Keyed keyed(Expression expression) {
    return switch (expression) {
      case Operand.Variable(int slot) -> new Keyed(new Formula.Column(slot), slot);
      case Operand.Constant(Term term) -> new Keyed((Formula.Fixed) _ -> term, Memoized.NO_SLOT);
      case Operand.Parameter(int index) ->
          new Keyed((Formula.Fixed) row -> row.scope().parameter(index), Memoized.NO_SLOT);
      case Expression.Call call -> keyed(call);
      case Expression.Exists _ -> throw new IllegalArgumentException("EXISTS needs a plan");
    };
  }

  private static Keyed keyed(Expression.Call call) {
    Keyed[] parts = new Keyed[call.arguments().size()];
    int key = call.draws() ? WHOLE_ROW : Memoized.NO_SLOT;
    for (int i = 0; i < parts.length; i++) {
      parts[i] = keyed(call.arguments().get(i));
      if (parts[i].key != Memoized.NO_SLOT && parts[i].key != key) {
        key = key == Memoized.NO_SLOT ? parts[i].key : WHOLE_ROW;
      }
    }
    Formula[] in = new Formula[parts.length];
    for (int i = 0; i < in.length; i++) {
      in[i] = parts[i].key == key ? parts[i].formula : parts[i].memoized();
    }
    return new Keyed(call(call.function(), call.arguments(), in), key);
  }

  /** Whether it is a term that stays the same throughout a run. */
  static boolean isFixed(Expression expression) {
    return expression instanceof Operand.Constant || expression instanceof Operand.Parameter;
  }

  private static Formula call(String function, List<Expression> arguments, Formula[] in) {
    if (LanguageTags.areCompared(function, arguments)) {
      Formula tagged = compile(LanguageTags.whenTag(arguments));
      for (int i = 0; i < in.length; i++) {
        in[i] = either(tagged, unary(new Formula[] {in[i]}, TermFunctions::tagCase), in[i]);
      }
    }
    return switch (function) {
      case "&&" -> new Conjunction(in, connective(in, false));
      case "||" -> connective(in, true);
      case "!" -> not(in[0]);
      case "=" ->
          TagCondition.orElse(
              Comparison.of(in, EQUAL, relation(in, Comparisons::equal)), arguments);
      case "!=" -> Comparison.of(in, LESS | GREATER, not(relation(in, Comparisons::equal)));
      case "<" -> order(in, LESS, (left, right) -> Comparisons.less(left, right, false));
      case "<=" -> order(in, LESS | EQUAL, (left, right) -> Comparisons.less(left, right, true));
      case ">" -> order(in, GREATER, (left, right) -> Comparisons.less(right, left, false));
      case ">=" -> order(in, GREATER | EQUAL, (left, right) -> Comparisons.less(right, left, true));
      case "in" -> member(in, arguments);
      case "notin" -> not(member(in, arguments));
      case "sameterm" -> relation(in, Term::equals);
      case "bound" -> (Condition) row -> in[0].id(row) != Terms.UNBOUND;
      case "if" -> choice(in);
      case "coalesce" -> coalesce(in);
      case "+" -> in.length == 1 ? numeric(in, Numeric::term) : arithmetic(in, '+');
      case "-" -> in.length == 1 ? unary(in, Formulas::negate) : arithmetic(in, '-');
      case "*", "/" -> arithmetic(in, function.charAt(0));
      case "abs" -> numeric(in, Numeric::abs);
      case "ceil" -> numeric(in, Numeric::ceiling);
      case "floor" -> numeric(in, Numeric::floor);
      case "round" -> numeric(in, Numeric::round);
      case "rand" -> _ -> Numeric.ofDouble(ThreadLocalRandom.current().nextDouble()).term();
      case "isiri", "isuri" -> unary(in, term -> Term.bool(term.kind() == TermKind.IRI));
      case "isblank" -> unary(in, term -> Term.bool(term.kind() == TermKind.BLANK));
      case "isliteral" -> unary(in, term -> Term.bool(term.kind().isLiteral()));
      case "isnumeric" -> unary(in, term -> Term.bool(Numeric.of(term) != null));
      case "str" ->
          new Calculation(unary(in, Strings::str), row -> Scalar.spelling(in[0].scalar(row)));
      case "lang" -> unary(in, TermFunctions::language);
      case LanguageTags.MARK -> in[0];
      case "datatype" -> unary(in, TermFunctions::datatype);
      case "iri", "uri" -> variadic(in, (_, values) -> TermFunctions.iri(values));
      case "bnode" -> variadic(in, (_, values) -> TermFunctions.blank(values));
      case "strdt" -> binary(in, TermFunctions::typed);
      case "strlang" -> binary(in, TermFunctions::tagged);
      case "uuid" -> _ -> Term.iri("urn:uuid:" + java.util.UUID.randomUUID());
      case "struuid" -> _ -> Term.string(java.util.UUID.randomUUID().toString());
      case "strlen" -> unary(in, Strings::length);
      case "substr" -> variadic(in, (_, values) -> Strings.substring(values));
      case "ucase" -> unary(in, term -> Strings.map(term, LongStrings::upperCase));
      case "lcase" -> unary(in, term -> Strings.map(term, LongStrings::lowerCase));
      case "strstarts" -> relation(in, Strings::startsWith);
      case "strends" -> relation(in, Strings::endsWith);
      case "contains" -> WordSearch.orElse(relation(in, Strings::contains), false, arguments);
      case "strbefore" -> binary(in, (text, part) -> Strings.beside(text, part, true));
      case "strafter" -> binary(in, (text, part) -> Strings.beside(text, part, false));
      case "encode_for_uri" -> unary(in, Strings::encodeForUri);
      case "concat" -> variadic(in, (_, values) -> Strings.concat(values));
      case "langmatches" -> TagCondition.orElse(relation(in, Strings::languageMatches), arguments);
      case "regex" -> regex(in, arguments);
      case Search.MATCHES -> (Condition) new TextScore(in[0], in[1])::truth;
      case Search.EARLIER_SCORE -> new TextScore(in[0], in[1])::earlier;
      case Search.SCORE ->
          in.length > 2
              ? (Condition) new TextScore(in[0], in[1])::isExact
              : new TextScore(in[0], in[1]);
      case "replace" -> variadic(in, Regex::replace);
      case "md5" -> unary(in, term -> Strings.digest(term, "MD5"));
      case "sha1", "sha256", "sha384", "sha512" ->
          unary(in, term -> Strings.digest(term, "SHA-" + function.substring(3)));
      case "now" -> row -> DateTimeValue.now(row.scope().nowMillis());
      case "year", "month", "day" -> dateField(in, Character.toUpperCase(function.charAt(0)));
      case "hours", "minutes", "seconds" -> field(in, function.charAt(0));
      case "timezone" -> unary(in, Times::zoneOffset);
      case "tz" -> unary(in, Times::zoneText);
      default -> {
        FunctionLibrary.Body body = FunctionLibrary.body(function, in.length);
        yield variadic(in, (_, values) -> body.apply(values));
      }
    };
  }

  /** As a filter, each operand sees only the rows that the earlier ones have kept. */
  @SuppressWarnings("ArrayRecordComponent") // Formulas are never compared.
  private record Conjunction(Formula[] in, Condition general) implements Condition {
    @Override
    public @Nullable Boolean holds(Row row) {
      return general.holds(row);
    }

    @Override
    public int keep(Row row, int[] rows, int count) {
      int kept = count;
      for (Formula operand : in) {
        row.rewind(kept);
        kept = operand.keep(row, rows, kept);
      }
      return kept;
    }
  }

  /** AND or OR: one decisive operand outweighs any error. */
  private static Condition connective(Formula[] in, boolean decisive) {
    return row -> {
      Boolean result = !decisive;
      for (Formula operand : in) {
        Boolean truth = operand.truth(row);
        if (truth == null) {
          result = null;
        } else if (truth == decisive) {
          return decisive;
        }
      }
      return result;
    };
  }

  private static Condition not(Formula operand) {
    return row -> {
      Boolean truth = operand.truth(row);
      return truth == null ? null : Boolean.valueOf(!truth);
    };
  }

  private static Condition member(Formula[] in, List<Expression> arguments) {
    Function<Row, List<@Nullable Term>> listed =
        row -> {
          List<@Nullable Term> terms = new ArrayList<>(in.length);
          for (int i = 1; i < in.length; i++) {
            terms.add(in[i].term(row));
          }
          return terms;
        };
    // A list is hashed once, so its case must not depend on the row.
    if (in.length <= MAX_UNHASHED
        || LanguageTags.isTagInSomeRows(arguments.getFirst())
        || !arguments.stream().skip(1).allMatch(Formulas::isFixed)) {
      return row -> {
        Boolean found = isAmongScalars(in, row);
        return found != null ? found : Comparisons.isAmong(in[0].term(row), listed.apply(row));
      };
    }
    return row -> {
      Term value = in[0].term(row);
      InList members = row.scope().local(listed, () -> new InList(listed.apply(row)));
      return value == null ? null : Comparisons.isAmong(value, members.candidates(value));
    };
  }

  /** Null if the scalars do not tell. */
  private static @Nullable Boolean isAmongScalars(Formula[] in, Row row) {
    long value = in[0].scalar(row);
    for (int i = 1; i < in.length; i++) {
      int outcome =
          value == Scalar.NONE
              ? Comparison.UNDECIDED
              : Comparison.outcome(value, in[i].scalar(row));
      if (outcome == EQUAL || outcome == Comparison.UNDECIDED) {
        return outcome == EQUAL ? Boolean.TRUE : null;
      }
    }
    return false;
  }

  private static Formula choice(Formula[] in) {
    return row -> {
      Boolean truth = in[0].truth(row);
      return truth == null ? null : in[truth ? 1 : 2].term(row);
    };
  }

  /** Unlike IF, it takes an error for false. */
  private static Formula either(Formula condition, Formula then, Formula otherwise) {
    return row -> (Boolean.TRUE.equals(condition.truth(row)) ? then : otherwise).term(row);
  }

  private static Formula coalesce(Formula[] in) {
    return row -> {
      for (Formula operand : in) {
        Term term = operand.term(row);
        if (term != null) {
          return term;
        }
      }
      return null;
    };
  }

  private static Formula regex(Formula[] in, List<Expression> arguments) {
    Formula[] flagged =
        in.length == 2 && LanguageTags.isTag(arguments.getFirst())
            ? new Formula[] {
              in[0],
              in[1],
              either(
                  compile(LanguageTags.whenTag(arguments.subList(0, 1))),
                  _ -> LanguageTags.ANY_CASE,
                  _ -> Strings.EMPTY)
            }
            : in;
    return WordSearch.orElse(variadic(flagged, Regex::matches), true, arguments);
  }

  private static Formula order(Formula[] in, int outcomes, Relation relation) {
    return Comparison.of(in, outcomes, relation(in, relation));
  }

  private static Formula dateField(Formula[] in, char field) {
    return new Calculation(field(in, field), row -> Scalar.field(in[0].scalar(row), field));
  }

  private static Formula field(Formula[] in, char field) {
    return unary(in, term -> Times.field(term, field));
  }

  private static @Nullable Term negate(Term term) {
    Numeric number = Numeric.of(term);
    return number == null ? Times.negate(term) : number.negate();
  }

  private static Formula numeric(Formula[] in, Function<Numeric, Term> function) {
    return unary(
        in,
        term -> {
          Numeric number = Numeric.of(term);
          return number == null ? null : function.apply(number);
        });
  }

  private static Formula arithmetic(Formula[] in, char operator) {
    Formula general =
        binary(
            in,
            (leftTerm, rightTerm) -> {
              Numeric left = Numeric.of(leftTerm);
              Numeric right = Numeric.of(rightTerm);
              if (left == null || right == null) {
                return Times.apply(operator, leftTerm, rightTerm);
              }
              Numeric result = left.apply(operator, right);
              return result == null ? null : result.term();
            });
    return operator == '/'
        ? general
        : new Calculation(
            general, row -> Scalar.apply(operator, in[0].scalar(row), in[1].scalar(row)));
  }

  private static Formula unary(Formula[] in, Unary function) {
    Formula operand = in[0];
    return row -> {
      Term value = operand.term(row);
      return value == null ? null : function.apply(value);
    };
  }

  private static Formula binary(Formula[] in, Binary function) {
    return variadic(in, (_, values) -> function.apply(values[0], values[1]));
  }

  private static Condition relation(Formula[] in, Relation relation) {
    Formula first = in[0];
    Formula second = in[1];
    return row -> {
      Term left = first.term(row);
      Term right = second.term(row);
      return (left == null || right == null) ? null : relation.holds(left, right);
    };
  }

  private static Formula variadic(Formula[] in, Variadic function) {
    return row -> {
      Term[] values = new Term[in.length];
      long bytes = 0;
      for (int i = 0; i < in.length; i++) {
        Term value = in[i].term(row);
        if (value == null) {
          return null;
        }
        values[i] = value;
        bytes += value.bytes().length;
        row.worksOn(bytes);
      }
      return function.apply(row, values);
    };
  }
}

package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.text.Clause;
import dev.hindsight.text.Search;
import dev.hindsight.text.Substrings;
import dev.hindsight.text.index.Candidates;
import dev.hindsight.text.index.IndexSnapshot;
import dev.hindsight.text.index.SearchBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The filters on a pattern's object that a text index can help with. */
public final class TextConditions {
  /** A text index knows neither case nor the kinds of terms. */
  private static final Set<String> KEEPING_WORDS = Set.of("str", "lcase", "ucase");

  private static final int MOST_OPERANDS = 64;

  /** Gives a clause that every object matches which passes a filter, with a run's constants. */
  private interface Condition {
    Clause in(Run run);
  }

  private final Operand object;
  private final List<Condition> conditions = new ArrayList<>();

  /** The call of a {@code text:query} among them. */
  private Expression.@Nullable Call search;

  private TextConditions(Operand object) {
    this.object = object;
  }

  /** Null if there are none. Every match of the pattern must pass each filter among the plans. */
  static @Nullable TextConditions of(Plan.Match match, List<Plan> plans) {
    if (!(match.predicate() instanceof Operand.Constant
        && match.object() instanceof Operand.Variable
        && match.subject() instanceof Operand.Variable)) {
      return null;
    }
    TextConditions found = null;
    for (Plan plan : plans) {
      if (plan instanceof Plan.Filter(var filter)) {
        found = found == null ? new TextConditions(match.object()) : found;
        Condition condition = found.read(filter);
        if (condition != null && found.conditions.size() < MOST_OPERANDS) {
          found.conditions.add(condition);
        }
      }
    }
    return found == null || found.conditions.isEmpty() ? null : found;
  }

  /** Whether a filter is one of them, for a pattern with this object. */
  public static boolean include(Expression filter, Operand object) {
    return new TextConditions(object).read(filter) != null;
  }

  private @Nullable Condition read(Expression filter) {
    if (!(filter instanceof Expression.Call call) || call.arguments().size() < 2) {
      return null;
    }
    List<Expression> arguments = call.arguments();
    Expression text = arguments.getFirst();
    return switch (call.function()) {
      case "||" -> either(arguments);
      case "contains" -> substring(text, arguments.get(1), false, false);
      case "strstarts" -> substring(text, arguments.get(1), true, false);
      case "strends" -> substring(text, arguments.get(1), false, true);
      // Terms themselves may be equal though they are spelt differently.
      case "=" ->
          text instanceof Expression.Call ? substring(text, arguments.get(1), true, true) : null;
      case "regex" ->
          bare(text).equals(object) && arguments.stream().skip(1).allMatch(TextConditions::isFixed)
              ? run ->
                  Substrings.ofRegex(
                      term(run, arguments.get(1)).text(),
                      arguments.size() > 2 ? term(run, arguments.get(2)).text() : "")
              : null;
      case Search.MATCHES -> {
        if (!text.equals(object) || !isFixed(arguments.get(1))) {
          yield null;
        }
        search = call;
        yield run -> Search.of(term(run, arguments.get(1))).clause();
      }
      default -> null;
    };
  }

  private @Nullable Condition either(List<Expression> operands) {
    List<Condition> all =
        operands.stream()
            .limit(MOST_OPERANDS)
            .flatMap(each -> Stream.ofNullable(read(each)))
            .toList();
    return all.size() < operands.size() ? null : run -> Clause.anyOf(clauses(all, run));
  }

  private @Nullable Condition substring(
      Expression text, Expression part, boolean atStart, boolean atEnd) {
    return bare(text).equals(object) && isFixed(bare(part))
        ? run -> Substrings.of(term(run, bare(part)).text(), atStart, atEnd)
        : null;
  }

  private static Expression bare(Expression text) {
    return text instanceof Expression.Call(String function, var inner)
            && KEEPING_WORDS.contains(function)
        ? bare(inner.getFirst())
        : text;
  }

  private static boolean isFixed(Expression value) {
    return value instanceof Operand.Constant || value instanceof Operand.Parameter;
  }

  private static Term term(Run run, Expression fixed) {
    return requireNonNull(run.term((Operand) fixed));
  }

  private static List<Clause> clauses(List<Condition> conditions, Run run) {
    return conditions.stream().map(each -> each.in(run)).toList();
  }

  boolean isSearch() {
    return search != null;
  }

  /** It is true once in a run. */
  boolean isFirstScan(Run run) {
    return run.local(this, Found::new).scans++ == 0;
  }

  /** How many of the best rows are all that is needed, or 0 if every row is. */
  int bestRows(Run run) {
    return search == null || search.arguments().size() < 3
        ? 0
        : Integer.parseInt(term(run, search.arguments().get(2)).text());
  }

  /** See {@link IndexSnapshot#best}. */
  Candidates best(Run run, IndexSnapshot index, IntUnaryOperator rowsOf) {
    Search words = Search.of(term(run, requireNonNull(search).arguments().get(1)));
    return index.best(words, bestRows(run), rowsOf, effortOf(run));
  }

  /** Null if a scan is quicker. They are found once in a run. */
  @Nullable Candidates candidates(Run run, IndexSnapshot index) {
    Found found = run.local(this, Found::new);
    if (!found.isKnown) {
      found.candidates =
          index.candidates(Clause.allOf(clauses(conditions, run)), search == null, effortOf(run));
      found.isKnown = true;
    }
    return found.candidates;
  }

  private static final class Found {
    long scans;
    boolean isKnown;
    @Nullable Candidates candidates;
  }

  private static SearchBudget effortOf(Run run) {
    return new SearchBudget() {
      @Override
      public void pause() {
        run.checkpoint();
      }

      @Override
      public void reserve(long bytes) {
        run.reserve(bytes);
      }
    };
  }
}

package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/**
 * The query of a SERVICE that a LATERAL or an EXISTS fills in with the values of one row, since
 * joining them would give other solutions. What it writes is plain SPARQL 1.1.
 *
 * <p>A value takes its variable's place wherever it can stand. A group that has the variable in
 * scope also begins with VALUES for it, so that it can still be selected, grouped by, and shared by
 * the sides of a MINUS. A subquery sees only the values that it selects.
 */
public final class CorrelatedService {
  private static final String HEAD = "SELECT * WHERE ";

  /** A {@link WrittenService} has spaces between its tokens, and one form of string. */
  private static final Pattern TOKEN = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"[^ ]*+|[^ ]++");

  private static final Set<String> AFTER_OBJECT = Set.of(".", ";", ",", "}", "]");

  private final String prologue;
  private final List<String> tokens;
  private final List<String> variables;

  /** Whether a path of no steps could lead from a value to itself. */
  private final boolean hasEmptyPath;

  /** For the query of an {@code Algebra.Service}. */
  public CorrelatedService(String query) {
    prologue = query.substring(0, query.indexOf(HEAD) + HEAD.length());
    tokens =
        TOKEN
            .matcher(query.substring(prologue.length()))
            .results()
            .map(MatchResult::group)
            .toList();
    Names names = Names.remote();
    Algebra body =
        new Patterns(names)
            .translate(JenaParser.parse(query, Queries.DEFAULT_BASE).getQueryPattern());
    hasEmptyPath =
        body.parts().anyMatch(part -> part instanceof Algebra.Closure path && path.reflexive());
    variables = names.named().stream().map(Var::getVarName).toList();
  }

  /** The names of the service's sensitive variables, in their order. */
  public List<String> variables() {
    return variables;
  }

  /**
   * The query with some variables filled in.
   *
   * @param stranger stands in a pattern for a blank node, and equals no term of the endpoint's
   */
  public String with(Map<String, Term> values, Term stranger) {
    return prologue + new Writer(stranger).group(values);
  }

  private final class Writer {
    private final Term stranger;
    private int at;

    Writer(Term stranger) {
      this.stranger = stranger;
    }

    /** Writes from an opening brace to the one that closes it. */
    String group(Map<String, Term> values) {
      at++;
      return is(at, "SELECT") ? subquery(values) : elements(values, Set.of());
    }

    /** Writes from after an opening brace. It binds the {@code selected} even if it lacks them. */
    private String elements(Map<String, Term> values, Set<String> selected) {
      Map<String, Term> inScope = new TreeMap<>(values);
      inScope.keySet().retainAll(selected);
      List<String> written = new ArrayList<>();
      boolean inValues = false;
      for (int depth = 0; !is(at, "}"); ) {
        if (is(at, "{")) {
          written.add(group(values));
          inValues = false;
          continue;
        }
        inValues |= is(at, "VALUES");
        depth += nesting();
        String name = variable(at);
        Term value = values.get(name);
        if (is(at, "BOUND") && values.containsKey(variable(at + 2))) {
          written.add("isLITERAL(1)");
          at += 3;
        } else if (value == null) {
          written.add(tokens.get(at));
        } else if (depth > 0 && !inValues) {
          written.add(inExpression(value));
        } else {
          inScope.put(name, value);
          boolean fits = !value.kind().isLiteral() || AFTER_OBJECT.contains(tokens.get(at + 1));
          written.add(fits && !inValues ? inPattern(value) : tokens.get(at));
        }
        at++;
      }
      at++;
      inScope.forEach(
          (name, value) -> written.addFirst("VALUES ?%s { %s }".formatted(name, inPattern(value))));
      return "{ " + String.join(" ", written) + " }";
    }

    private String subquery(Map<String, Term> outer) {
      int start = at;
      Map<String, Term> seen = new HashMap<>();
      boolean selectsAll = false;
      for (int depth = 0; depth > 0 || !is(at, "{"); at++) {
        depth += nesting();
        selectsAll |= depth == 0 && is(at, "*");
        if (depth == 0 && outer.containsKey(variable(at))) {
          seen.put(variable(at), outer.get(variable(at)));
        } else if (is(at - 1, "AS") && outer.containsKey(variable(at))) {
          throw assigned();
        }
      }
      Map<String, Term> values = selectsAll ? outer : seen;
      String head = verbatim(start, values);
      at++;
      String body = is(at, "SELECT") ? subquery(values) : elements(values, seen.keySet());
      start = at;
      for (int depth = 0; depth > 0 || !is(at, "}"); at++) {
        depth += is(at, "{") ? 1 : is(at, "}") ? -1 : 0;
      }
      at++;
      return "{ " + head + " " + body + " " + verbatim(start, values);
    }

    /** A subquery's clauses from a token up to this one. They read the values that VALUES binds. */
    private String verbatim(int start, Map<String, Term> values) {
      for (int place = start, depth = 0; place < at; place++) {
        depth += is(place, "(") ? 1 : is(place, ")") ? -1 : 0;
        requireWritable(depth > 0 ? values.get(variable(place)) : null);
      }
      return String.join(" ", tokens.subList(start, at));
    }

    private String inExpression(Term value) {
      if (is(at - 1, "AS")) {
        throw assigned();
      }
      requireWritable(value);
      return value.toString();
    }

    private String inPattern(Term value) {
      if (hasEmptyPath) {
        requireWritable(value);
      }
      return (value.kind() == TermKind.BLANK ? stranger : value).toString();
    }

    /** A stand-in for a blank node may only fail to match. It must not be read, or come back. */
    private static void requireWritable(@Nullable Term value) {
      if (value != null && value.kind() == TermKind.BLANK) {
        throw new HindsightException(
            ErrorCode.SERVICE_FAILED,
            "a LATERAL or EXISTS gives a blank node to a SERVICE that uses it in an expression, or has a path with * or ?; no query can name a blank node, so leave such rows out with FILTER(!isBlank(...))");
      }
    }

    private HindsightException assigned() {
      return new HindsightException(
          ErrorCode.QUERY_SYNTAX,
          "a SERVICE assigns %s with AS, but the LATERAL or EXISTS around it already has a value for that; use another name"
              .formatted(tokens.get(at)));
    }

    private int nesting() {
      return is(at, "(") ? 1 : is(at, ")") ? -1 : 0;
    }

    private boolean is(int place, String token) {
      return tokens.get(place).equalsIgnoreCase(token);
    }

    /** Empty unless the token is a variable. */
    private String variable(int place) {
      String token = tokens.get(place);
      return token.startsWith("?") || token.startsWith("$") ? token.substring(1) : "";
    }
  }
}

package dev.hindsight.bench.heavy;

import dev.hindsight.bench.graph.Schema;
import dev.hindsight.bench.heavy.Element.Aggregate;
import dev.hindsight.bench.heavy.Element.Bind;
import dev.hindsight.bench.heavy.Element.Filter;
import dev.hindsight.bench.heavy.Element.Hop;
import dev.hindsight.bench.heavy.Element.Select;
import dev.hindsight.bench.heavy.Element.SortKey;
import dev.hindsight.bench.heavy.Element.Triple;
import dev.hindsight.bench.heavy.Expression.Call;
import dev.hindsight.bench.heavy.Expression.Slot;
import dev.hindsight.bench.shape.Shape.Repeat;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses the part of SPARQL that the shapes use. Keywords are in capitals. */
final class Parser {
  private static final Set<String> AGGREGATES = Set.of("COUNT", "SUM", "AVG", "MIN", "MAX");
  private static final List<Set<String>> OPERATORS_BY_PRECEDENCE =
      List.of(
          Set.of("||"),
          Set.of("&&"),
          Set.of("=", "!=", "<", "<=", ">", ">="),
          Set.of("+"),
          Set.of("*", "/"));

  /** A place in the text. */
  record Span(int start, int end) {}

  /** The token that each slot stands for. Those that the parser adds have empty names. */
  final List<String> names = new ArrayList<>();

  /** Runs of triple patterns and filters, whose order does not change the answer. */
  final List<List<Span>> runs = new ArrayList<>();

  private final Schema schema;
  private final Tokens tokens;
  private List<Aggregate> aggregates = new ArrayList<>();

  /** The slots that the patterns so far have named. */
  private long named;

  Parser(Schema schema, String text) {
    this.schema = schema;
    this.tokens = new Tokens(text);
  }

  static boolean isVariable(String name) {
    return name.isEmpty() || name.startsWith("?");
  }

  Select query() {
    Select query = select();
    tokens.expect("");
    return query;
  }

  private Select select() {
    List<Aggregate> outerAggregates = aggregates;
    long namedOutside = named;
    aggregates = new ArrayList<>();
    List<Element> after = new ArrayList<>();
    tokens.expect("SELECT");
    boolean distinct = tokens.accept("DISTINCT");
    long columns = 0;
    while (!tokens.accept("WHERE")) {
      columns |= 1L << column(after);
    }
    List<Element> where = group();
    long keys = 0;
    if (tokens.accept("GROUP")) {
      tokens.expect("BY");
      while (tokens.peek().matches("[?(].*")) {
        keys |= 1L << column(where);
      }
    }
    if (tokens.accept("HAVING")) {
      after.add(new Filter(primary()));
    }
    List<SortKey> order = new ArrayList<>();
    if (tokens.accept("ORDER")) {
      tokens.expect("BY");
      while (tokens.peek().matches("\\?.*|ASC|DESC")) {
        boolean descending = !tokens.accept("ASC") && tokens.accept("DESC");
        order.add(new SortKey(slot(""), descending));
        after.add(new Bind(primary(), order.getLast().slot()));
      }
    }
    int limit = tokens.accept("LIMIT") ? Integer.parseInt(tokens.take()) : 0;
    Select select = new Select(columns, distinct, where, keys, aggregates, after, order, limit);
    aggregates = outerAggregates;
    named = namedOutside | columns;
    return select;
  }

  /** A variable, or "(expression AS variable)", which is added to the group. */
  private int column(List<Element> group) {
    if (!tokens.accept("(")) {
      return slot(tokens.take());
    }
    Expression value = expression(0);
    tokens.expect("AS");
    int slot = slot(tokens.take());
    tokens.expect(")");
    group.add(new Bind(value, slot));
    return slot;
  }

  private List<Element> group() {
    List<Element> group = new ArrayList<>();
    tokens.expect("{");
    if (tokens.peek().equals("SELECT")) {
      group.add(select());
    }
    List<Span> run = new ArrayList<>();
    while (!tokens.accept("}")) {
      int start = tokens.start();
      if (statement(group)) {
        run.add(new Span(start, tokens.end()));
      } else {
        runs.add(run);
        run = new ArrayList<>();
      }
      named |= Element.slots(group);
    }
    runs.add(run);
    return group;
  }

  /** Adds the next statement, and tells whether it is triple patterns or a filter. */
  private boolean statement(List<Element> group) {
    if (tokens.accept("FILTER")) {
      group.add(filter(primary()));
      return true;
    }
    if (tokens.accept("OPTIONAL")) {
      group.add(new Element.Optional(group()));
    } else if (tokens.accept("MINUS")) {
      // This equals NOT EXISTS, because the group shares a variable and filters only on its own.
      group.add(new Filter(new Call("!", exists())));
    } else if (tokens.accept("BIND")) {
      column(group);
    } else if (tokens.accept("VALUES")) {
      group.add(values());
    } else if (tokens.peek().equals("{")) {
      List<List<Element>> branches = new ArrayList<>();
      do {
        branches.add(group());
      } while (tokens.accept("UNION"));
      group.addAll(
          branches.size() == 1 ? branches.getFirst() : List.of(new Element.Union(branches)));
    } else {
      triples(group);
      return true;
    }
    return false;
  }

  /** IN on a variable that nothing has bound yet lists its values, which all differ. */
  private Element filter(Expression condition) {
    return condition instanceof Call(String name, var terms)
            && name.equals("IN")
            && terms.getFirst() instanceof Slot(int variable)
            && (named >>> variable & 1) == 0
        ? oneOf(variable, terms.subList(1, terms.size()))
        : new Filter(condition);
  }

  private Element values() {
    int variable = slot(tokens.take());
    List<Expression> terms = new ArrayList<>();
    tokens.expect("{");
    while (!tokens.accept("}")) {
      terms.add(new Slot(slot(tokens.take())));
    }
    return oneOf(variable, terms);
  }

  private static Element oneOf(int variable, List<Expression> terms) {
    return new Element.Union(
        terms.stream().map(term -> List.<Element>of(new Bind(term, variable))).toList());
  }

  private void triples(List<Element> group) {
    int subject = slot(tokens.take());
    do {
      List<Triple> steps = new ArrayList<>();
      do {
        List<Hop> hops = hops();
        Repeat repeat =
            tokens.accept("*")
                ? Repeat.ZERO_OR_MORE
                : tokens.accept("+") ? Repeat.ONE_OR_MORE : Repeat.ONCE;
        int from = steps.isEmpty() ? subject : steps.getLast().object();
        int to = slot(tokens.peek().equals("/") ? "" : tokens.take());
        steps.add(new Triple(from, hops, repeat, to));
      } while (tokens.accept("/"));
      boolean subjectKnown = (named >>> subject & 1) != 0 || !isVariable(names.get(subject));
      group.addAll(subjectKnown ? steps : steps.reversed());
      named |= Element.slots(steps);
    } while (tokens.accept(";"));
    tokens.expect(".");
  }

  private List<Hop> hops() {
    if (tokens.accept("(")) {
      List<Hop> hops = new ArrayList<>();
      do {
        hops.addAll(hops());
      } while (tokens.accept("|"));
      tokens.expect(")");
      return hops;
    }
    boolean forward = !tokens.accept("^");
    return List.of(
        new Hop(schema.property(tokens.accept("a") ? "rdf:type" : tokens.take()), forward));
  }

  private Expression expression(int precedence) {
    if (precedence == OPERATORS_BY_PRECEDENCE.size()) {
      return primary();
    }
    Expression left = expression(precedence + 1);
    while (OPERATORS_BY_PRECEDENCE.get(precedence).contains(tokens.peek())) {
      left = new Call(tokens.take(), left, expression(precedence + 1));
    }
    return left;
  }

  private Expression primary() {
    String token = tokens.take();
    if (token.equals("(")) {
      Expression inner = expression(0);
      tokens.expect(")");
      return inner;
    }
    if (token.equals("!") || token.equals("NOT")) {
      return new Call("!", primary());
    }
    if (token.equals("EXISTS")) {
      return exists();
    }
    if (AGGREGATES.contains(token)) {
      tokens.expect("(");
      boolean distinct = tokens.accept("DISTINCT");
      Expression argument = tokens.accept("*") ? new Slot(slot("1")) : expression(0);
      tokens.expect(")");
      aggregates.add(new Aggregate(token, distinct, argument, slot("")));
      return new Slot(aggregates.getLast().slot());
    }
    if (token.matches("[A-Z]+")) {
      return new Call(token, arguments(new ArrayList<>()));
    }
    Expression term = new Slot(slot(token));
    return tokens.accept("IN") ? new Call("IN", arguments(new ArrayList<>(List.of(term)))) : term;
  }

  private List<Expression> arguments(List<Expression> arguments) {
    tokens.expect("(");
    do {
      arguments.add(expression(0));
    } while (tokens.accept(","));
    tokens.expect(")");
    return arguments;
  }

  private Expression exists() {
    long outside = named;
    List<Element> group = group();
    named = outside;
    return new Expression.Exists(group, Element.slots(group) & outside);
  }

  private int slot(String token) {
    String name = token.equals("[]") ? "" : token;
    if (!name.isEmpty() && names.contains(name)) {
      return names.indexOf(name);
    }
    if (names.size() == Long.SIZE) {
      throw new IllegalStateException("a shape has at most 64 variables and constants");
    }
    names.add(name);
    return names.size() - 1;
  }
}

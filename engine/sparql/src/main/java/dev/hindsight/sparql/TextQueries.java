package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.functions.KnownCall;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.text.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;

/**
 * Translates a block of triples, with each {@code text:query} in it spelled out in plain algebra.
 * So rights, graphs, caches and views treat it as they do any pattern, and it needs no index.
 *
 * <pre>
 * (?s ?score ?l) text:query (:p "words" 10)   =>   limit 10
 *                                                    order by desc(?score), exact first, ?l, ?s
 *                                                      bind ?score textshare(?l, "words")
 *                                                        filter textmatch(?l, "words")
 *                                                          ?s :p ?l
 * </pre>
 *
 * <p>If the words are a variable, that runs for each of its values.
 */
final class TextQueries {
  private static final String QUERY = "http://jena.apache.org/text#query";
  static final Term PREDICATE = Term.iri(QUERY);
  private static final String RDF = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
  private static final Operand LABEL =
      new Operand.Constant(Term.iri("http://www.w3.org/2000/01/rdf-schema#label"));
  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final Names names;
  private final Paths paths;

  // The parser has spelled lists out as triples about hidden variables, their cells.
  private final Map<Node, Node> firsts = new HashMap<>();
  private final Map<Node, Node> rests = new HashMap<>();
  private final Set<Node> argumentCells = new HashSet<>();

  TextQueries(Names names) {
    this.names = names;
    paths = new Paths(names);
  }

  List<Algebra> translate(List<TriplePath> block) {
    for (TriplePath triple : block) {
      if (Var.isBlankNodeVar(triple.getSubject()) && isOfList(triple)) {
        (has(triple, RDF + "first") ? firsts : rests).put(triple.getSubject(), triple.getObject());
      }
    }
    List<Algebra> patterns = new ArrayList<>();
    for (TriplePath triple : block) {
      if (has(triple, QUERY)) {
        patterns.add(search(members(triple.getSubject()), members(triple.getObject())));
      }
    }
    for (TriplePath triple : block) {
      if (!has(triple, QUERY)
          && !(isOfList(triple) && argumentCells.contains(triple.getSubject()))) {
        patterns.add(paths.translate(triple));
      }
    }
    return patterns;
  }

  private boolean isOfList(TriplePath triple) {
    return has(triple, RDF + "first") || has(triple, RDF + "rest");
  }

  private boolean has(TriplePath triple, String predicate) {
    return triple.isTriple() && names.bindings().writtenIn(triple.getPredicate()).hasURI(predicate);
  }

  /** The members of a list, or else the node itself. */
  private List<Node> members(Node head) {
    List<Node> members = new ArrayList<>();
    for (Node cell = head; cell != null && firsts.containsKey(cell); cell = rests.get(cell)) {
      require(members.size() < firsts.size(), "cannot take a list that has no end");
      members.add(firsts.get(cell));
      argumentCells.add(cell);
    }
    return members.isEmpty() ? List.of(head) : members;
  }

  private Algebra search(List<Node> results, List<Node> arguments) {
    require(results.size() <= 3, "gives at most (?subject ?score ?literal); for ?graph, use GRAPH");
    int wordsAt = 0;
    while (wordsAt < arguments.size() && !isLiteral(arguments.get(wordsAt))) {
      wordsAt++;
    }
    if (wordsAt > 0 && isFree(arguments.get(wordsAt - 1)) && !isWords(arguments, wordsAt)) {
      Operand.Parameter words = (Operand.Parameter) names.ownParameter(Term.string(""));
      return new Algebra.ForEach(
          names.slot(Var.alloc(arguments.get(wordsAt - 1))),
          words,
          search(results, arguments, wordsAt - 1, words));
    }
    require(wordsAt < arguments.size(), "needs its words as a string or a variable");
    return search(results, arguments, wordsAt, words(arguments.get(wordsAt)));
  }

  private boolean isFree(Node node) {
    return Var.isNamedVar(node) && !names.bindings().has(node);
  }

  /** Whether the first literal is the words, and not the limit that follows a variable. */
  private boolean isWords(List<Node> arguments, int at) {
    if (at != arguments.size() - 1) {
      return at < arguments.size();
    }
    Node last = arguments.getLast();
    Term term = last.isVariable() ? names.bindings().termOfShape(last) : Nodes.term(last);
    return term == null || term.kind() != TermKind.INTEGER;
  }

  private Algebra search(List<Node> results, List<Node> arguments, int wordsAt, Operand words) {
    require(arguments.size() <= wordsAt + 2, "takes nothing after (predicate \"words\" limit)");
    long limit = wordsAt + 1 < arguments.size() ? limit(arguments.getLast()) : NO_LIMIT;
    Operand subject = names.operand(results.getFirst());
    Operand score = results.size() > 1 ? names.operand(results.get(1)) : hidden();
    Operand literal = results.size() > 2 ? names.operand(results.get(2)) : hidden();
    List<Operand> predicates =
        wordsAt == 0
            ? List.of(LABEL)
            : arguments.subList(0, wordsAt).stream().map(paths::predicate).distinct().toList();
    List<Operand> columns =
        Stream.concat(Stream.of(literal, subject), predicates.stream()).toList();
    require(
        score instanceof Operand.Variable && !columns.contains(score),
        "needs a variable of its own for the score");
    Expression isExact =
        new Expression.Call(Search.SCORE, List.of(literal, words, new Operand.Constant(Term.TRUE)));
    Ranking ranking = new Ranking((Operand.Variable) score, isExact, columns, limit);
    List<Expression> operands = List.of(literal, words);
    List<Algebra> branches = new ArrayList<>();
    for (Operand predicate : predicates) {
      Algebra matches =
          new Algebra.Filter(
              new Algebra.Triple(subject, predicate, literal),
              List.of(new Expression.Call(Search.MATCHES, operands)));
      Algebra branch =
          results.size() == 1 && limit == NO_LIMIT
              ? matches
              : ranking.best(
                  new Algebra.Extend(
                      matches, ranking.score.slot(), new Expression.Call(Search.SCORE, operands)));
      branches.add(unlessAmong(predicate, predicates.subList(0, branches.size()), branch));
    }
    return branches.size() == 1 ? branches.getFirst() : ranking.best(Patterns.union(branches));
  }

  /** Links may yet make two predicates one, which must be searched only once. */
  private Algebra unlessAmong(Operand predicate, List<Operand> earlier, Algebra branch) {
    List<Expression> all =
        Stream.<Expression>concat(Stream.of(predicate), earlier.stream())
            .filter(Operand.Constant.class::isInstance)
            .toList();
    return names.isMerging() && predicate instanceof Operand.Constant && all.size() > 1
        ? new Algebra.Filter(branch, List.of(new Expression.Call("notin", all)))
        : branch;
  }

  /** Among equal scores, the very text that was typed leads. The columns break other ties. */
  private record Ranking(
      Operand.Variable score, Expression isExact, List<Operand> columns, long limit) {
    Algebra best(Algebra rows) {
      if (limit == NO_LIMIT) {
        return rows;
      }
      List<Integer> slots =
          Stream.concat(columns.stream(), Stream.of(score))
              .flatMapToInt(Expression::slots)
              .distinct()
              .boxed()
              .toList();
      Algebra sorted =
          new Algebra.Order(
              rows, List.of(new Algebra.SortKey(score, true), new Algebra.SortKey(isExact, true)));
      return new Algebra.Window(new Algebra.Project(sorted, slots), 0, limit);
    }
  }

  private Operand hidden() {
    return new Operand.Variable(names.freshSlot());
  }

  private Operand words(Node node) {
    Operand.Parameter words = (Operand.Parameter) names.operand(node);
    var argument = new KnownCall.Argument(names.parameters().get(words.index()), null);
    names
        .calls()
        .add(
            new KnownCall(
                Search.MATCHES, Arrays.asList(null, argument), Arrays.asList(null, null)));
    return words;
  }

  private long limit(Node node) {
    Term limit = node.isVariable() ? names.bindings().termOfShape(node) : Nodes.term(node);
    String digits = limit != null && limit.kind() == TermKind.INTEGER ? limit.text() : "";
    require(
        digits.matches("\\+?[0-9]{1,18}"),
        "takes only a limit of 0 or more after its words; for one language, write \"words\"@en");
    return Long.parseLong(digits);
  }

  private boolean isLiteral(Node node) {
    Term bound = names.bindings().term(node);
    return bound == null ? node.isLiteral() : bound.kind().isLiteral();
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new HindsightException(ErrorCode.QUERY_SYNTAX, "text:query " + problem);
    }
  }
}

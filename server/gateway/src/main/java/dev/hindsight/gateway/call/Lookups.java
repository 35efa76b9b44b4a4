package dev.hindsight.gateway.call;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.query.ForeignFeatures;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.query.Transaction;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementTriplesBlock;
import org.jspecify.annotations.Nullable;

/** The queries that the gateway asks for itself, on a call's snapshot and with its rights. */
public record Lookups(Call call, @Nullable Transaction transaction) {
  public static final String ALL_GRAPHS = "SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }";

  private static final int BATCH_ROWS = 512;
  private static final Var SUBJECT = Var.alloc("s");
  private static final Var PREDICATE = Var.alloc("p");
  private static final Var OBJECT = Var.alloc("o");
  private static final List<String> TRIPLE = List.of("s", "p", "o");

  /** Takes solutions as terms, null where unbound. */
  public interface Rows {
    void accept(@Nullable Term[] row);

    /** Hears where the solutions come from, before any does. */
    default void served(Served by) {}
  }

  /** Hands over each solution once. */
  public void select(ParsedQuery query, Dataset dataset, Rows rows) {
    run(query, dataset, new Decoding(rows));
  }

  public void run(ParsedQuery query, Dataset dataset, ResultSink sink) {
    call.queries().run(call.queries().query(query, dataset, transaction), sink);
  }

  public static ParsedQuery allTriples() {
    return Queries.parse("SELECT ?s ?p ?o { ?s ?p ?o }", null);
  }

  public static ParsedQuery anyTriple() {
    return Queries.parse("SELECT ?s ?p ?o { ?s ?p ?o } LIMIT 1", null);
  }

  public static ParsedQuery allQuads() {
    return Queries.parse("SELECT ?s ?p ?o ?g { GRAPH ?g { ?s ?p ?o } }", null);
  }

  public static Dataset only(Term graph) {
    return new Dataset(List.of(graph), List.of());
  }

  /** What {@link #hasTriples} asks. */
  public static ParsedQuery existence() {
    return Queries.parse("ASK { ?s ?p ?o }", null);
  }

  public boolean hasTriples(Term graph) {
    List<Boolean> found = new ArrayList<>();
    select(existence(), only(graph), _ -> found.add(true));
    return !found.isEmpty();
  }

  public @Nullable Quad anyQuad(Term graph) {
    List<Quad> found = new ArrayList<>();
    select(anyTriple(), only(graph), row -> found.add(quad(row, graph)));
    return found.isEmpty() ? null : found.getFirst();
  }

  /** A solution of {@link #allTriples}, in a graph. */
  public static Quad quad(@Nullable Term[] row, Term graph) {
    return new Quad(requireNonNull(row[0]), requireNonNull(row[1]), requireNonNull(row[2]), graph);
  }

  /** Hands over each graph of a store that has triples. It reads the whole store. */
  public void graphsOf(int store, Consumer<Term> graphs) {
    call.queries()
        .run(
            call.queries()
                .query(Queries.parse(ALL_GRAPHS, null), Dataset.EVERYTHING, transaction)
                .within(1L << store),
            new Decoding(row -> graphs.accept(requireNonNull(row[0]))));
  }

  /** How many quads a store has in a dataset's named graphs, up to a limit. */
  public int countQuads(int store, Dataset dataset, int limit) {
    List<Boolean> found = new ArrayList<>();
    ParsedQuery some = Queries.parse("SELECT ?g { GRAPH ?g { ?s ?p ?o } } LIMIT " + limit, null);
    call.queries()
        .run(
            call.queries().query(some, dataset, transaction).within(1L << store),
            new Decoding(_ -> found.add(true)));
    return found.size();
  }

  /** The triples of some subjects, which may be blank nodes. */
  public void triplesOf(List<Term> subjects, Dataset dataset, Rows triples) {
    queriesAbout(subjects, query -> select(query, dataset, triples));
  }

  /** The queries that {@link #triplesOf} runs. */
  public static void queriesAbout(List<Term> subjects, Consumer<ParsedQuery> queries) {
    matching(
        List.of(SUBJECT),
        subjects.stream().map(List::of).toList(),
        pattern(PREDICATE),
        query -> queries.accept(Queries.select(query, TRIPLE)));
  }

  /** Each quad, in any graph, with this predicate and one of these pairs of subject and object. */
  public void quadsOf(Term predicate, List<List<Term>> pairs, Consumer<Quad> quads) {
    matching(
        List.of(SUBJECT, OBJECT),
        pairs,
        new ElementNamedGraph(Var.alloc("g"), pattern(Nodes.node(predicate))),
        where -> {
          Query query =
              call.queries()
                  .query(
                      Queries.select(where, List.of("s", "o", "g")),
                      Dataset.EVERYTHING,
                      transaction);
          // Otherwise a predicate that other engines compute would be refused.
          if (ForeignFeatures.isStored(predicate, OutageGate.checked(query))) {
            call.queries()
                .run(
                    query,
                    new Decoding(
                        row ->
                            quads.accept(
                                new Quad(
                                    requireNonNull(row[0]),
                                    predicate,
                                    requireNonNull(row[1]),
                                    requireNonNull(row[2])))));
          }
        });
  }

  /** Hands over each solution of a query that no call has asked. */
  public static ResultSink decoding(Rows rows) {
    return new Decoding(rows);
  }

  private static Element pattern(Node predicate) {
    ElementTriplesBlock block = new ElementTriplesBlock();
    block.addTriple(Triple.create(SUBJECT, predicate, OBJECT));
    ElementGroup group = new ElementGroup();
    group.addElement(block);
    return group;
  }

  private static void matching(
      List<Var> variables, List<List<Term>> keys, Element pattern, Consumer<Element> query) {
    for (int from = 0; from < keys.size(); from += BATCH_ROWS) {
      ElementData values = new ElementData();
      variables.forEach(values::add);
      for (List<Term> key : keys.subList(from, Math.min(from + BATCH_ROWS, keys.size()))) {
        BindingBuilder row = BindingBuilder.create();
        for (int at = 0; at < key.size(); at++) {
          row.add(variables.get(at), Nodes.node(key.get(at)));
        }
        values.add(row.build());
      }
      ElementGroup group = new ElementGroup();
      group.addElement(values);
      group.addElement(pattern);
      query.accept(group);
    }
  }

  private static final class Decoding implements ResultSink {
    private final Rows rows;
    private boolean started;

    Decoding(Rows rows) {
      this.rows = rows;
    }

    @Override
    public void rows(int[][] columns, int count, Terms terms) {
      started |= count > 0;
      for (int at = 0; at < count; at++) {
        @Nullable Term[] row = new Term[columns.length];
        for (int column = 0; column < row.length; column++) {
          int id = columns[column][at];
          row[column] = id == Terms.UNBOUND ? null : terms.term(id);
        }
        rows.accept(row);
      }
    }

    @Override
    public void served(Served by) {
      rows.served(by);
    }

    @Override
    public boolean reset() {
      return !started;
    }
  }
}

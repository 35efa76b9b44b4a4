package dev.hindsight.conformance.differential;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.sparql.ParsedQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.query.Syntax;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.QueryIterator;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.apache.jena.sparql.engine.ref.QueryEngineRef;
import org.eclipse.rdf4j.model.IRI;
import org.eclipse.rdf4j.model.Literal;
import org.eclipse.rdf4j.model.Resource;
import org.eclipse.rdf4j.model.Value;
import org.eclipse.rdf4j.model.util.Values;
import org.eclipse.rdf4j.query.BooleanQuery;
import org.eclipse.rdf4j.query.TupleQuery;
import org.eclipse.rdf4j.query.TupleQueryResult;
import org.eclipse.rdf4j.query.impl.SimpleDataset;
import org.eclipse.rdf4j.repository.RepositoryConnection;
import org.eclipse.rdf4j.repository.sail.SailRepository;
import org.eclipse.rdf4j.sail.memory.MemoryStore;

/** Two other engines, asked about a plain world. ASK gives one empty row, or none. */
final class Judges {
  private static final IRI UNION = Values.iri("urn:judge:union");

  private Judges() {}

  static List<List<Term>> rdf4j(World world, String text, ParsedQuery parsed) {
    SailRepository repository = new SailRepository(new MemoryStore());
    try (RepositoryConnection connection = repository.getConnection()) {
      SimpleDataset dataset = new SimpleDataset();
      dataset.addDefaultGraph(UNION);
      connection.begin();
      add(connection, world.triples(parsed.dataset().defaultGraphs()), UNION);
      for (Term graph : world.namedGraphs(parsed.dataset())) {
        dataset.addNamedGraph(Values.iri(graph.text()));
        add(connection, world.triples(List.of(graph)), Values.iri(graph.text()));
      }
      connection.commit();
      var query = connection.prepareQuery(text);
      query.setDataset(dataset);
      if (query instanceof BooleanQuery ask) {
        return ask.evaluate() ? List.of(List.of()) : List.of();
      }
      try (TupleQueryResult rows = ((TupleQuery) query).evaluate()) {
        return rows.stream()
            .limit(10_000)
            .map(row -> parsed.variables().stream().map(name -> term(row.getValue(name))).toList())
            .toList();
      }
    } finally {
      repository.shutDown();
    }
  }

  /** Jena's reference engine, which evaluates the algebra as written, with no optimizer. */
  static List<List<Term>> jena(World world, String text, ParsedQuery parsed) {
    DatasetGraph dataset = DatasetGraphFactory.create();
    add(
        dataset,
        world.triples(parsed.dataset().defaultGraphs()),
        org.apache.jena.sparql.core.Quad.defaultGraphIRI);
    for (Term graph : world.namedGraphs(parsed.dataset())) {
      add(dataset, world.triples(List.of(graph)), Nodes.node(graph));
    }
    var query = QueryFactory.create(text, Syntax.syntaxSPARQL_11);
    var context = org.apache.jena.query.ARQ.getContext().copy();
    QueryIterator solutions =
        QueryEngineRef.getFactory()
            .create(query, dataset, BindingFactory.root(), context)
            .iterator();
    List<List<Term>> rows = new ArrayList<>();
    solutions.forEachRemaining(row -> rows.add(row(row, parsed.variables())));
    return query.isAskType() ? rows.stream().limit(1).toList() : rows;
  }

  static List<Term> row(Binding solution, List<String> variables) {
    return variables.stream()
        .map(name -> solution.get(Var.alloc(name)))
        .map(node -> node == null ? null : Nodes.term(node))
        .toList();
  }

  private static void add(DatasetGraph dataset, Set<List<Term>> triples, Node graph) {
    for (List<Term> it : triples) {
      dataset.add(graph, Nodes.node(it.get(0)), Nodes.node(it.get(1)), Nodes.node(it.get(2)));
    }
  }

  private static void add(RepositoryConnection connection, Set<List<Term>> triples, IRI graph) {
    for (List<Term> it : triples) {
      connection.add((Resource) value(it.get(0)), (IRI) value(it.get(1)), value(it.get(2)), graph);
    }
  }

  private static Value value(Term term) {
    return term.kind() == TermKind.IRI
        ? Values.iri(term.text())
        : Values.literal(term.text(), Values.iri(term.datatype()));
  }

  private static Term term(Value value) {
    return switch (value) {
      case null -> null;
      case Literal literal -> Term.typed(literal.getLabel(), literal.getDatatype().stringValue());
      default -> Term.iri(value.stringValue());
    };
  }
}

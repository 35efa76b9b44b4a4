package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Canonical;
import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.functions.EqualValues;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.sparql.ParsedQuery.Form;
import dev.hindsight.sparql.ParsedQuery.Place;
import dev.hindsight.sparql.ParsedQuery.TemplateTriple;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.Var;

/**
 * From Jena's syntax tree to a parsed query. Of a lifted constant it asks only which others it
 * equals, and {@link EqualValues#equalsOnlyItself}. That is what lets {@link QueryTemplate} reuse
 * its result for other constants.
 */
final class Translator {
  private final List<Var> outputs = new ArrayList<>();
  private final Map<Node, Place> blanks = new HashMap<>();

  private Translator() {}

  static Translation translate(Query query) {
    return translate(query, new Names());
  }

  static Translation translate(Query query, Names names) {
    return new Translator().query(query, names);
  }

  private Translation query(Query query, Names names) {
    Form form = Form.valueOf(query.queryType().name());
    List<TemplateTriple> template = new ArrayList<>();
    List<Node> described =
        new ArrayList<>(Objects.requireNonNullElse(query.getResultURIs(), List.of()));
    if (form == Form.CONSTRUCT) {
      for (Triple triple : query.getConstructTemplate().getTriples()) {
        template.add(
            new TemplateTriple(
                place(triple.getSubject()),
                place(triple.getPredicate()),
                place(triple.getObject())));
      }
      checkGrouped(query, names.bindings());
    } else if (form == Form.DESCRIBE && !query.isQueryResultStar()) {
      for (Var variable : Modifiers.projected(query)) {
        if (names.bindings().has(variable)) {
          described.add(names.bindings().writtenIn(variable));
        } else {
          outputs.add(variable);
        }
      }
    } else if (form != Form.ASK) {
      outputs.addAll(Modifiers.projected(query));
    }
    Algebra root = Modifiers.translate(query, outputs, names);
    names.bindings().requireAllUsed();
    Canonical canonical =
        Canonical.of(
            root,
            names.slots(outputs),
            readers(form, template).stream().map(names::slots).toList(),
            names.parameters());
    if (canonical.shape().isWide()) {
      ParseMeter.current().accept(canonical.shape().preparedBytes());
    }

    ParsedQuery parsed =
        new ParsedQuery(
            canonical.shape(),
            canonical.parameters(),
            form,
            outputs.stream().map(Var::getVarName).toList(),
            List.copyOf(template),
            described.stream().distinct().map(Nodes::term).toList(),
            query.hasDatasetDescription()
                ? new Dataset(graphs(query.getGraphURIs()), graphs(query.getNamedGraphURIs()))
                : Dataset.EVERYTHING);
    Map<Integer, String> slotNames = new HashMap<>();
    names
        .variables()
        .forEach(
            (given, variable) -> {
              Integer slot = canonical.slots().get((long) given);
              if (slot != null && Var.isNamedVar(variable)) {
                slotNames.put(slot, variable.getVarName());
              }
            });
    return new Translation(parsed, List.copyOf(names.calls()), slotNames);
  }

  /** See {@link Shape#readers}. A template with a blank node makes new triples of each repeat. */
  private List<List<Var>> readers(Form form, List<TemplateTriple> template) {
    if (form == Form.DESCRIBE) {
      return outputs.stream().map(List::of).toList();
    }
    return !blanks.isEmpty()
        ? List.of()
        : template.stream()
            .map(
                triple ->
                    Stream.of(triple.subject(), triple.predicate(), triple.object())
                        .flatMap(
                            place ->
                                place instanceof Place.Output(int index)
                                    ? Stream.of(outputs.get(index))
                                    : Stream.empty())
                        .distinct()
                        .toList())
            .distinct()
            .toList();
  }

  private void checkGrouped(Query query, Bindings bindings) {
    for (Var variable : bindings.free(outputs)) {
      if (query.hasGroupBy() && !query.getGroupBy().contains(variable)) {
        throw new HindsightException(
            ErrorCode.QUERY_SYNTAX,
            "the template uses " + variable + ", which GROUP BY does not list");
      }
    }
  }

  private Place place(Node node) {
    if (Var.isNamedVar(node)) {
      if (!outputs.contains(Var.alloc(node))) {
        outputs.add(Var.alloc(node));
      }
      return new Place.Output(outputs.indexOf(Var.alloc(node)));
    }
    if (node.isBlank() || node.isVariable()) {
      return blanks.computeIfAbsent(node, _ -> new Place.Fresh(blanks.size()));
    }
    return new Place.Fixed(Nodes.term(node));
  }

  private static List<Term> graphs(List<String> iris) {
    return iris.stream().distinct().map(Term::iri).toList();
  }
}

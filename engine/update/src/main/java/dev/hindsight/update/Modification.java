package dev.hindsight.update;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementTriplesBlock;
import org.apache.jena.update.Update;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a DELETE/INSERT operation.
 *
 * @param variables those that the templates take from each solution of {@code where}, in order
 */
public record Modification(
    Template deleted,
    Template inserted,
    List<String> variables,
    ParsedQuery where,
    Dataset dataset) {
  /** {@code given} is the dataset that the request names beside its text, if any. */
  public static Modification of(UpdateModify modify, @Nullable Dataset given) {
    Term usualGraph =
        modify.getWithIRI() == null ? Template.NO_GRAPH : Nodes.term(modify.getWithIRI());
    List<String> variables = new ArrayList<>();
    Template deleted = new Template(modify.getDeleteQuads(), usualGraph, variables);
    Template inserted = new Template(modify.getInsertQuads(), usualGraph, variables);
    ParsedQuery where =
        modify.hasDeleteClause() && modify.hasInsertClause()
            ? Queries.selectReplacements(modify.getWherePattern(), variables)
            : Queries.select(modify.getWherePattern(), variables);
    return new Modification(deleted, inserted, variables, where, datasetOf(modify, given));
  }

  /** What the WHERE clauses of an update may read, in time to refuse it. */
  static Set<Region> likelyReads(List<Update> operations) {
    Set<Region> reads = new HashSet<>();
    for (Update operation : operations) {
      if (spelledOut(operation) instanceof UpdateModify modify) {
        ParsedQuery where = Queries.select(modify.getWherePattern(), List.of());
        Pattern.allOf(where.shape())
            .forEach(pattern -> reads.add(pattern.region(where.parameters())));
      }
    }
    return reads;
  }

  /** A DELETE WHERE as the DELETE/INSERT that it is short for, and any other operation as it is. */
  public static Update spelledOut(Update operation) {
    if (!(operation instanceof UpdateDeleteWhere delete)) {
      return operation;
    }
    UpdateModify modify = new UpdateModify();
    delete.getQuads().forEach(modify.getDeleteAcc()::addQuad);
    modify.setElement(patternOf(delete));
    return modify;
  }

  private static Dataset datasetOf(UpdateModify modify, @Nullable Dataset given) {
    boolean using = !modify.getUsing().isEmpty() || !modify.getUsingNamed().isEmpty();
    if (given != null && (using || modify.getWithIRI() != null)) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "USING and WITH cannot be combined with using-graph-uri");
    }
    if (using) {
      return new Dataset(terms(modify.getUsing()), terms(modify.getUsingNamed()));
    }
    if (modify.getWithIRI() != null) {
      return new Dataset(terms(List.of(modify.getWithIRI())), null);
    }
    return given != null ? given : Dataset.EVERYTHING;
  }

  private static List<Term> terms(List<Node> nodes) {
    return nodes.stream().map(Nodes::term).distinct().toList();
  }

  private static Element patternOf(UpdateDeleteWhere delete) {
    Map<Optional<Node>, ElementTriplesBlock> blocks = new LinkedHashMap<>();
    for (var quad : delete.getQuads()) {
      blocks
          .computeIfAbsent(
              Optional.of(quad.getGraph()).filter(_ -> Template.namesGraph(quad)),
              _ -> new ElementTriplesBlock())
          .addTriple(quad.asTriple());
    }
    ElementGroup pattern = new ElementGroup();
    blocks.forEach(
        (graph, block) -> {
          ElementGroup group = new ElementGroup();
          group.addElement(block);
          pattern.addElement(graph.isEmpty() ? group : new ElementNamedGraph(graph.get(), group));
        });
    return pattern;
  }
}

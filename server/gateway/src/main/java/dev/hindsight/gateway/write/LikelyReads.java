package dev.hindsight.gateway.write;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Term;
import dev.hindsight.rdf.Nodes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementVisitorBase;
import org.apache.jena.sparql.syntax.ElementWalker;
import org.apache.jena.update.Update;
import org.jspecify.annotations.Nullable;

/**
 * Guesses from its text what an update will read, in time to refuse it. Only admission rests on
 * this, so it leaves out paths and filters.
 */
final class LikelyReads extends ElementVisitorBase {
  private final Set<ReadSet.Entry> entries = new HashSet<>();

  private LikelyReads() {}

  static Set<ReadSet.Entry> of(List<Update> operations) {
    LikelyReads reads = new LikelyReads();
    for (Update operation : operations) {
      if (operation instanceof UpdateModify modify) {
        ElementWalker.walk(modify.getWherePattern(), reads);
      } else if (operation instanceof UpdateDeleteWhere delete) {
        delete.getQuads().forEach(q -> reads.add(q.getSubject(), q.getPredicate(), q.getObject()));
      }
    }
    return reads.entries;
  }

  @Override
  public void visit(ElementPathBlock block) {
    block.getPattern().getList().stream()
        .filter(path -> path.isTriple())
        .forEach(path -> add(path.getSubject(), path.getPredicate(), path.getObject()));
  }

  @Override
  public void visit(ElementSubQuery inner) {
    ElementWalker.walk(inner.getQuery().getQueryPattern(), this);
  }

  private void add(Node subject, Node predicate, Node object) {
    entries.add(ReadSet.Entry.of(constant(subject), constant(predicate), constant(object)));
  }

  private static @Nullable Term constant(Node node) {
    return node.isURI() || node.isLiteral() ? Nodes.term(node) : null;
  }
}

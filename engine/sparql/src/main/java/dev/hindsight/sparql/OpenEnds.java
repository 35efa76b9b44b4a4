package dev.hindsight.sparql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementVisitorBase;
import org.apache.jena.sparql.syntax.ElementWalker;
import org.apache.jena.sparql.syntax.PatternVars;

/** Finds the path searches of a SERVICE's body that have no answer unless they are sent an end. */
final class OpenEnds extends ElementVisitorBase {
  /** The ends of each search. */
  private final List<List<Node>> searches = new ArrayList<>();

  /** A variable is here once for each part of the body that has it. */
  private final List<Var> mentions = new ArrayList<>();

  private OpenEnds() {}

  /** The variables at the ends of the searches to which the body itself gives neither end. */
  static List<String> of(Element body) {
    OpenEnds found = new OpenEnds();
    ElementWalker.walk(body, found);
    return found.searches.stream()
        .filter(ends -> ends.stream().allMatch(found::isOpen))
        .flatMap(List::stream)
        .map(Node::getName)
        .toList();
  }

  private boolean isOpen(Node end) {
    return Var.isNamedVar(end) && Collections.frequency(mentions, end) == 1;
  }

  @Override
  public void visit(ElementPathBlock block) {
    mentions.addAll(PatternVars.vars(block));
    searches.add(
        block.getPattern().getList().stream()
            .filter(triple -> triple.isTriple() && PathSearches.isEnd(triple.getPredicate()))
            .map(TriplePath::getObject)
            .toList());
  }

  @Override
  public void visit(ElementData values) {
    mentions.addAll(values.getVars());
  }

  @Override
  public void visit(ElementBind bind) {
    mentions.add(bind.getVar());
  }

  @Override
  public void visit(ElementSubQuery inner) {
    mentions.addAll(PatternVars.vars(inner));
  }
}

package dev.hindsight.sparql;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementLateral;
import org.apache.jena.sparql.syntax.ElementMinus;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementOptional;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementUnion;
import org.apache.jena.sparql.syntax.PatternVars;

/** Finds the path searches of a SERVICE's body that have no answer unless they are sent an end. */
final class OpenEnds {
  private final Set<String> open = new HashSet<>();

  private OpenEnds() {}

  /** The variables at the ends of searches that have no constant end, and none bound before. */
  static Set<String> of(Element body) {
    OpenEnds ends = new OpenEnds();
    ends.find(body, Set.of());
    return ends.open;
  }

  private void find(Element element, Set<Node> bound) {
    switch (element) {
      case ElementGroup group -> findInOrder(group.getElements(), bound);
      case ElementUnion union -> union.getElements().forEach(branch -> find(branch, bound));
      case ElementOptional optional -> find(optional.getOptionalElement(), bound);
      case ElementLateral lateral -> find(lateral.getLateralElement(), bound);
      case ElementNamedGraph graph -> find(graph.getElement(), bound);
      case ElementService service -> find(service.getElement(), bound);
      case ElementSubQuery inner -> find(inner.getQuery().getQueryPattern(), bound);
      case ElementPathBlock block -> findAmongSettings(block, bound);
      default -> {}
    }
  }

  private void findInOrder(List<Element> parts, Set<Node> outer) {
    Set<Node> bound = new HashSet<>(outer);
    for (Element part : parts) {
      find(part, bound);
      if (!(part instanceof ElementOptional || part instanceof ElementMinus)) {
        bound.addAll(PatternVars.vars(part));
      }
    }
  }

  private void findAmongSettings(ElementPathBlock block, Set<Node> bound) {
    List<Node> ends =
        block.getPattern().getList().stream()
            .filter(triple -> triple.isTriple() && PathSearches.isEnd(triple.getPredicate()))
            .map(TriplePath::getObject)
            .toList();
    if (ends.stream().allMatch(end -> end.isVariable() && !bound.contains(end))) {
      ends.stream().filter(Var::isNamedVar).forEach(end -> open.add(end.getName()));
    }
  }
}

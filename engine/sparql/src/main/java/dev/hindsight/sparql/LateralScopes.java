package dev.hindsight.sparql;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryParseException;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementLateral;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementOptional;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementUnion;

/**
 * The rule of SEP-0006 that a LATERAL may not assign a variable that its left side has in scope.
 */
final class LateralScopes {
  private LateralScopes() {}

  static void check(ElementGroup group) {
    if (group.getElements().stream().noneMatch(ElementLateral.class::isInstance)) {
      return;
    }
    Set<Var> left = new HashSet<>();
    for (Element element : group.getElements()) {
      if (element instanceof ElementLateral lateral) {
        Var variable = assignedIn(lateral).filter(left::contains).findFirst().orElse(null);
        if (variable != null) {
          throw new QueryParseException(
              "a LATERAL in the group that ends here assigns %s with AS or VALUES, but the patterns before it already bind that; use another name, or a FILTER"
                  .formatted(variable),
              -1,
              -1);
        }
      }
      left.addAll(Patterns.inScope(element));
    }
  }

  /** Those that are in scope at its top level. */
  private static Stream<Var> assignedIn(Element element) {
    return switch (element) {
      case ElementBind bind -> Stream.of(bind.getVar());
      case ElementData data -> data.getVars().stream();
      case ElementGroup group -> group.getElements().stream().flatMap(LateralScopes::assignedIn);
      case ElementUnion union -> union.getElements().stream().flatMap(LateralScopes::assignedIn);
      case ElementOptional optional -> assignedIn(optional.getOptionalElement());
      case ElementLateral lateral -> assignedIn(lateral.getLateralElement());
      case ElementNamedGraph graph -> assignedIn(graph.getElement());
      case ElementSubQuery subquery -> assignedIn(subquery.getQuery());
      default -> Stream.empty();
    };
  }

  private static Stream<Var> assignedIn(Query subquery) {
    List<Var> values = subquery.hasValues() ? subquery.getValuesVariables() : List.of();
    return Stream.of(
            subquery.getProject().getExprs().keySet().stream(),
            subquery.getGroupBy().getExprs().keySet().stream(),
            values.stream(),
            assignedIn(subquery.getQueryPattern()))
        .flatMap(variables -> variables)
        .filter(subquery.getProjectVars()::contains);
  }
}

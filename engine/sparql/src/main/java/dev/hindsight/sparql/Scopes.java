package dev.hindsight.sparql;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.lang.SyntaxVarScope;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementVisitorBase;
import org.apache.jena.sparql.syntax.ElementWalker;

/**
 * Jena's check of variables' scopes. A bound variable is a constant, which a grouped query may
 * select, so it poses as a key of the group while the check runs.
 */
final class Scopes extends ElementVisitorBase {
  private record PosingKey(Query query, Var variable) {}

  private final Bindings bindings;
  private final List<PosingKey> posing = new ArrayList<>();

  private Scopes(Bindings bindings) {
    this.bindings = bindings;
  }

  static void check(Query query, Bindings bindings) {
    new Scopes(bindings).during(new ElementSubQuery(query), () -> SyntaxVarScope.check(query));
  }

  static void check(Element pattern, Bindings bindings) {
    new Scopes(bindings).during(pattern, () -> SyntaxVarScope.checkElement(pattern));
  }

  private void during(Element pattern, Runnable check) {
    ElementWalker.walk(pattern, this);
    check.run();
    posing.forEach(key -> key.query.getGroupBy().remove(key.variable));
  }

  @Override
  public void visit(ElementSubQuery subquery) {
    Query query = subquery.getQuery();
    if (query.hasGroupBy()) {
      Set<Var> selected = new LinkedHashSet<>(query.getProject().getVars());
      query.getProject().forEachExpr((_, value) -> selected.addAll(value.getVarsMentioned()));
      for (Var variable : selected) {
        if (bindings.has(variable) && !query.getGroupBy().contains(variable)) {
          query.getGroupBy().add(variable);
          posing.add(new PosingKey(query, variable));
        }
      }
    }
    if (query.getQueryPattern() != null) {
      ElementWalker.walk(query.getQueryPattern(), this);
    }
  }
}

package dev.hindsight.sparql;

import java.util.List;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.TableFactory;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.E_Exists;
import org.apache.jena.sparql.expr.E_NotExists;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprTransformer;

/**
 * Hides from Jena's check of scopes the variables that an EXISTS in the SELECT of a grouping has to
 * itself, which it would take for ungrouped ones. The check reads an EXISTS's algebra, and the
 * translation its pattern.
 */
final class GroupedExists extends ExprTransformCopy {
  private final List<Var> outer;

  private GroupedExists(List<Var> outer) {
    this.outer = outer;
  }

  static void hideOwnVariables(Query query) {
    if (query.hasGroupBy() && query.getQueryPattern() != null) {
      GroupedExists hiding = new GroupedExists(Patterns.inScope(query.getQueryPattern()));
      VarExprList selected = query.getProject();
      selected.getExprs().replaceAll((_, value) -> ExprTransformer.transform(hiding, value));
    }
  }

  @Override
  public Expr transform(ExprFunctionOp test, ExprList arguments, Op pattern) {
    List<Var> shared = outer.stream().filter(test.getVarsMentioned()::contains).toList();
    Op shown = OpTable.create(TableFactory.create(shared));
    return test instanceof E_NotExists
        ? new E_NotExists(test.getElement(), shown)
        : new E_Exists(test.getElement(), shown);
  }
}

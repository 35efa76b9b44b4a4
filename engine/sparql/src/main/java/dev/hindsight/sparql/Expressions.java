package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.functions.FunctionLibrary;
import dev.hindsight.functions.KnownCall;
import dev.hindsight.functions.LanguageTags;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.jena.query.QueryParseException;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_BNode;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_IRI;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotExists;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunction2;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.syntax.Element;
import org.jspecify.annotations.Nullable;

/**
 * Translates the expressions that are evaluated on one solution.
 *
 * <p>BNODE(text) must give one node per solution and text. So a hidden variable gets a new blank
 * node for each solution, and is passed as a second argument.
 */
final class Expressions {
  private final Names names;
  private Operand.@Nullable Variable solution;
  private boolean solutionIsBound;
  private @Nullable Algebra lastExtend;

  /** The patterns whose solutions the expressions are evaluated on. */
  private List<Algebra> inputs;

  Expressions(Names names, Algebra... inputs) {
    this.names = names;
    this.inputs = List.of(inputs);
  }

  /** Binds what the expressions translated so far need. */
  Algebra prepare(Algebra input) {
    if (solution == null || solutionIsBound) {
      return input;
    }
    solutionIsBound = true;
    return new Algebra.Extend(input, solution.slot(), new Expression.Call("bnode", List.of()));
  }

  Algebra filter(Algebra input, List<Expression> conditions) {
    return conditions.isEmpty() ? input : new Algebra.Filter(prepare(input), conditions);
  }

  Algebra extend(Algebra input, Var variable, Expr expression) {
    names.bindings().requireFree(variable);
    if (input != lastExtend) {
      solution = null;
      solutionIsBound = false;
    }
    inputs = List.of(input);
    Expression value = translate(expression);
    int slot = names.slot(variable);
    Algebra bind = new Algebra.Extend(prepare(input), slot, value);
    lastExtend = names.tags().witnessed(bind, slot, marked(value));
    return lastExtend;
  }

  List<Expression> conjuncts(Expr expression) {
    return operands(expression, E_LogicalAnd.class);
  }

  Expression translate(Expr expression) {
    return switch (expression) {
      case ExprVar variable -> names.variable(variable.asVar());
      case ExprAggregator aggregate -> names.variable(aggregate.getVar());
      case NodeValue constant -> names.operand(constant.asNode());
      case E_Bound test when names.bindings().has(test.getArg().asVar()) ->
          new Operand.Constant(Term.TRUE);
      case ExprFunctionOp test -> {
        Expression exists = new Expression.Exists(tested(test.getElement()));
        yield test instanceof E_NotExists ? new Expression.Call("!", List.of(exists)) : exists;
      }
      case E_LogicalAnd _ -> new Expression.Call("&&", conjuncts(expression));
      case E_LogicalOr _ -> new Expression.Call("||", operands(expression, E_LogicalOr.class));
      case E_IRI iri when iri.getParserBase() != null ->
          new Expression.Call(
              "iri",
              List.of(translate(iri.getArg()), names.ownParameter(Term.iri(iri.getParserBase()))));
      case E_BNode.BNode1 blank -> {
        Expression text = translate(blank.getArg());
        if (solution == null) {
          solution = new Operand.Variable(names.freshSlot());
        }
        yield new Expression.Call("bnode", List.of(text, solution));
      }
      case ExprFunction call -> call(name(call), call.getArgs());
      default ->
          throw new HindsightException(
              ErrorCode.UNSUPPORTED, "not part of SPARQL 1.1: " + expression);
    };
  }

  private Algebra tested(Element pattern) {
    try {
      // The parser's own check of scopes does not enter expressions.
      Scopes.check(pattern, names.bindings());
    } catch (QueryParseException failure) {
      throw new HindsightException(
          ErrorCode.QUERY_SYNTAX, "inside EXISTS: " + failure.getMessage());
    }
    inputs.forEach(names.substituting()::push);
    Algebra translated = new Patterns(names).translate(pattern);
    inputs.forEach(_ -> names.substituting().pop());
    return translated;
  }

  private Expression marked(Expression value) {
    return value instanceof Operand.Variable(int slot)
        ? names
            .tags()
            .marked(slot, Stream.concat(inputs.stream(), names.substituting().stream()).toList())
        : value;
  }

  private Expression call(String function, List<Expr> written) {
    List<Expression> arguments = new ArrayList<>(written.size());
    List<KnownCall.@Nullable Argument> constants = new ArrayList<>(written.size());
    List<@Nullable String> producers = new ArrayList<>(written.size());
    for (Expr each : written) {
      Expression argument = translate(each);
      arguments.add(LanguageTags.matterTo(function) ? marked(argument) : argument);
      constants.add(constant(argument));
      producers.add(argument instanceof Expression.Call inner ? inner.function() : null);
    }
    KnownCall known = new KnownCall(function, constants, producers);
    if (known.needsCheck()) {
      names.calls().add(known);
    }
    return new Expression.Call(function, List.copyOf(arguments));
  }

  private KnownCall.@Nullable Argument constant(Expression argument) {
    if (argument instanceof Expression.Call(String function, List<Expression> inner)
        && function.startsWith(TermKind.XSD)
        && inner.size() == 1
        && inner.getFirst() instanceof Operand.Parameter(int index)) {
      return new KnownCall.Argument(names.parameters().get(index), function);
    }
    return argument instanceof Operand.Parameter(int index)
        ? new KnownCall.Argument(names.parameters().get(index), null)
        : null;
  }

  private static String name(ExprFunction call) {
    if (call instanceof E_Function) {
      return FunctionLibrary.canonicalName(call.getFunctionIRI(), call.numArgs());
    }
    return call.getOpName() != null
        ? call.getOpName()
        : call.getFunctionSymbol().getSymbol().toLowerCase(Locale.ROOT);
  }

  /** The operands of a chain of one operator, which may be too long for recursion. */
  private List<Expression> operands(Expr chain, Class<? extends ExprFunction2> operator) {
    List<Expression> operands = new ArrayList<>();
    Deque<Expr> pending = new ArrayDeque<>(List.of(chain));
    while (!pending.isEmpty()) {
      Expr next = pending.pop();
      if (operator.isInstance(next)) {
        pending.push(operator.cast(next).getArg2());
        pending.push(operator.cast(next).getArg1());
      } else {
        operands.add(translate(next));
      }
    }
    return operands;
  }
}

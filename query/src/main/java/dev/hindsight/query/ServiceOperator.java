package dev.hindsight.query;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.engine.Batch;
import dev.hindsight.engine.Operator;
import dev.hindsight.engine.Run;
import dev.hindsight.engine.Sink;
import dev.hindsight.engine.Table;
import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** SERVICE: asks each endpoint once in a run, and joins its solutions at the gateway. */
record ServiceOperator(Algebra.Service service) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Map<Integer, Table> answers = run.local(this, HashMap::new);
    int constant = run.constant(service.endpoint());
    int[] endpoints =
        IntStream.range(0, input.size())
            .map(
                row ->
                    service.endpoint() instanceof Operand.Variable(int slot)
                        ? input.value(slot, row)
                        : constant)
            .toArray();
    for (int endpoint : Arrays.stream(endpoints).distinct().toArray()) {
      Table table = answers.computeIfAbsent(endpoint, _ -> table((QueryRun) run, endpoint));
      if (!table.join(run, input.where(row -> endpoints[row] == endpoint), sink)) {
        return false;
      }
    }
    return true;
  }

  private Table table(QueryRun run, int endpoint) {
    List<Map<String, Term>> solutions = solutions(run, endpoint);
    List<String> names = List.copyOf(service.variables().keySet());
    int[][] columns =
        names.stream()
            .map(
                name ->
                    solutions.stream()
                        .map(solution -> Optional.ofNullable(solution.get(name)))
                        .mapToInt(term -> term.map(run.terms()::intern).orElse(Terms.UNBOUND))
                        .toArray())
            .toArray(int[][]::new);
    Table table =
        new Table(
            names.stream()
                .mapToInt(name -> requireNonNull(service.variables().get(name)))
                .toArray());
    table.addAll(columns, solutions.size());
    run.reserve(Table.bytes(names.size(), solutions.size()));
    return table;
  }

  private List<Map<String, Term>> solutions(QueryRun run, int endpoint) {
    try {
      Term address = endpoint == Terms.UNBOUND ? null : run.terms().term(endpoint);
      if (address == null || address.kind() != TermKind.IRI) {
        throw new HindsightException(
            ErrorCode.SERVICE_FAILED, "SERVICE needs an IRI, bound before it");
      }
      return Fiber.await(
          run.federation()
              .endpoints()
              .select(address.text(), service.query(), run.query().deadline()));
    } catch (HindsightException failure) {
      run.query().deadline().check();
      if (service.silent()) {
        return List.of(Map.of());
      }
      throw failure;
    }
  }
}

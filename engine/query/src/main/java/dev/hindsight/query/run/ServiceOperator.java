package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Lasting;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.sparql.CorrelatedService;
import dev.hindsight.sparql.ParseMeter;
import dev.hindsight.sparql.ServiceBody;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * SERVICE. Values that the input binds are sent along as keys, a batch at a time. With none, the
 * endpoint is asked once in a run. Values that must be substituted make a query for each tuple.
 */
final class ServiceOperator implements Operator {
  private static final int CALL_BYTES = 512;

  /** {@code arguments} are those of the endpoint's extensions that the rows give. */
  private record Target(String address, String query, Set<String> arguments) {}

  /** A run's calls. */
  private record Calls(Map<Target, ServiceCall> byTarget) implements Lasting {
    @Override
    public void giveUpIds() {
      byTarget.values().forEach(ServiceCall::giveUpIds);
    }

    @Override
    public long bytes() {
      return byTarget.entrySet().stream()
          .mapToLong(call -> bytesOf(call.getKey()) + call.getValue().lastingBytes())
          .sum();
    }
  }

  private final Algebra.Service service;
  private final Leaves.ServiceUse use;
  private final List<String> names;
  private final int[] slots;
  private final int[] substituted;

  private record Parsed(String query, ServiceBody body) {}

  /** The last query for which keys were sent. */
  private volatile @Nullable Parsed parsed;

  ServiceOperator(Algebra.Service service, Leaves.ServiceUse use) {
    this.service = service;
    this.use = use;
    substituted =
        service.sensitive().stream()
            .mapToInt(Integer::intValue)
            .filter(use.substituted())
            .toArray();
    names =
        service.variables().entrySet().stream()
            .filter(variable -> !use.substituted().test(variable.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    slots =
        names.stream().mapToInt(name -> requireNonNull(service.variables().get(name))).toArray();
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int[] endpointSlot = service.endpoint().slots().toArray();
    for (Batch rows :
        input.partition(
            IntStream.concat(IntStream.of(endpointSlot), IntStream.of(substituted)).toArray())) {
      int endpoint =
          endpointSlot.length == 0
              ? run.constant(service.endpoint())
              : rows.value(endpointSlot[0], 0);
      Term address = endpoint == Terms.UNBOUND ? null : run.terms().term(endpoint);
      boolean isIri = address != null && address.kind() == TermKind.IRI;
      if (!isIri && !service.silent()) {
        throw new HindsightException(
            ErrorCode.SERVICE_FAILED, "SERVICE needs an IRI, bound before it");
      }
      if (!(isIri
          ? join((QueryRun) run, requireNonNull(address).text(), rows, sink)
          : sink.accept(rows))) {
        return false;
      }
    }
    return true;
  }

  private boolean join(QueryRun run, String address, Batch input, Sink sink) {
    Target plain = new Target(address, query(run, input), Set.of());
    if (use.once() && !service.silent()) {
      return stream(run, remote(run, plain), input, sink);
    }
    Set<String> arguments = argumentsGivenBy(run, plain.query, input);
    if (arguments.isEmpty()) {
      return call(run, plain).join(input, sink);
    }
    int[] argumentSlots = arguments.stream().mapToInt(service.variables()::get).toArray();
    IntPredicate givesAny =
        row -> IntStream.of(argumentSlots).anyMatch(at -> input.value(at, row) != Terms.UNBOUND);
    Batch others = input.where(givesAny.negate());
    return call(run, new Target(address, plain.query, arguments)).join(input.where(givesAny), sink)
        && (others.size() == 0 || call(run, plain).join(others, sink));
  }

  /** The variables that some row binds and that an extension reads, such as a search's words. */
  private Set<String> argumentsGivenBy(QueryRun run, String query, Batch input) {
    return IntStream.range(0, slots.length)
        .filter(
            column ->
                IntStream.range(0, input.size())
                    .anyMatch(row -> input.value(slots[column], row) != Terms.UNBOUND))
        .mapToObj(names::get)
        .filter(name -> body(run, query).takesArgument(name))
        .collect(Collectors.toSet());
  }

  private ServiceCall call(QueryRun run, Target target) {
    return run.local(this, () -> new Calls(new HashMap<>()))
        .byTarget
        .computeIfAbsent(
            target,
            _ -> {
              run.reserve(bytesOf(target));
              return new ServiceCall(
                  run, remote(run, target), names, slots, target.arguments, use, service.silent());
            });
  }

  /** A call holds its query twice, as characters. */
  private static long bytesOf(Target target) {
    return CALL_BYTES + 2L * Character.BYTES * target.query.length();
  }

  /** The query for some rows, which all have the same values to substitute. */
  private String query(QueryRun run, Batch rows) {
    String query = requireNonNull(run.term(service.query())).text();
    if (substituted.length == 0) {
      return query;
    }
    CorrelatedService open =
        run.local(service, () -> metered(run, () -> new CorrelatedService(query)));
    Map<String, Term> values = new HashMap<>();
    for (int slot : substituted) {
      int id = rows.value(slot, 0);
      if (id != Terms.UNBOUND) {
        values.put(open.variables().get(service.sensitive().indexOf(slot)), run.terms().term(id));
      }
    }
    return open.with(values, ServiceKeys.STRANGER);
  }

  private RemoteService remote(QueryRun run, Target target) {
    return new RemoteService(
        run, target.address, target.query, names, () -> body(run, target.query));
  }

  private ServiceBody body(QueryRun run, String query) {
    Parsed known = parsed;
    if (known == null || !known.query.equals(query)) {
      known = metered(run, () -> new Parsed(query, ServiceBody.of(query)));
      parsed = known;
    }
    return known.body;
  }

  private static <T> T metered(QueryRun run, Supplier<T> parsing) {
    try (MemoryAccount.Holding held = run.account().open()) {
      AtomicLong bytes = new AtomicLong();
      return ParseMeter.during(more -> held.resize(bytes.addAndGet(more)), parsing);
    }
  }

  private boolean stream(QueryRun run, RemoteService remote, Batch unit, Sink sink) {
    RemoteService.End end =
        remote.stream(
            use.limit(),
            run.query().deadline(),
            page -> {
              JoinTable table = new JoinTable(slots);
              table.addAll(page.columns(), page.size());
              boolean wanted = table.join(run, unit, sink);
              if (use.forgets()) {
                run.forgetTermsIfMany();
              }
              return wanted;
            });
    if (end == RemoteService.End.CUT_SHORT) {
      throw remote.cutShort();
    }
    if (end == RemoteService.End.AGAIN) {
      // Its rows have gone on, so only a new run can ask again.
      throw new ShardCall.CutShort(ErrorCode.SERVICE_FAILED, remote.cutShort().getMessage());
    }
    return end == RemoteService.End.WHOLE;
  }
}

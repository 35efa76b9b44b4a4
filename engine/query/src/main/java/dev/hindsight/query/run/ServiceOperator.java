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
import dev.hindsight.sparql.ParseMeter;
import dev.hindsight.sparql.ServiceBody;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * SERVICE. Values that the input binds are sent along as keys, a batch at a time. With none, the
 * endpoint is asked once in a run.
 */
final class ServiceOperator implements Operator {
  /** A run's calls, by their endpoints' addresses. */
  private record Calls(Map<String, ServiceCall> byAddress) implements Lasting {
    @Override
    public void giveUpIds() {
      byAddress.values().forEach(ServiceCall::giveUpIds);
    }

    @Override
    public long bytes() {
      return byAddress.values().stream().mapToLong(ServiceCall::lastingBytes).sum();
    }
  }

  private final Algebra.Service service;
  private final Leaves.ServiceUse use;
  private final List<String> names;
  private final int[] slots;

  private record Parsed(String query, ServiceBody body) {}

  /** The last query for which keys were sent. */
  private volatile @Nullable Parsed parsed;

  ServiceOperator(Algebra.Service service, Leaves.ServiceUse use) {
    this.service = service;
    this.use = use;
    names = List.copyOf(service.variables().keySet());
    slots =
        names.stream().mapToInt(name -> requireNonNull(service.variables().get(name))).toArray();
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int[] endpointSlot = service.endpoint().slots().toArray();
    for (Batch rows : input.partition(endpointSlot)) {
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
    if (use.once() && !service.silent()) {
      return stream(run, remote(run, address), input, sink);
    }
    return run.local(this, () -> new Calls(new HashMap<>()))
        .byAddress
        .computeIfAbsent(
            address,
            _ -> new ServiceCall(run, remote(run, address), names, slots, use, service.silent()))
        .join(input, sink);
  }

  private RemoteService remote(QueryRun run, String address) {
    String query = requireNonNull(run.term(service.query())).text();
    return new RemoteService(run, address, query, names, () -> body(run, query));
  }

  private ServiceBody body(QueryRun run, String query) {
    Parsed known = parsed;
    if (known == null || !known.query.equals(query)) {
      try (MemoryAccount.Holding held = run.account().open()) {
        AtomicLong bytes = new AtomicLong();
        known =
            ParseMeter.during(
                more -> held.resize(bytes.addAndGet(more)),
                () -> new Parsed(query, ServiceBody.of(query)));
      }
      parsed = known;
    }
    return known.body;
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

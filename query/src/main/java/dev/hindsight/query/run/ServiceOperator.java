package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;
import dev.hindsight.query.plan.Leaves;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * SERVICE. Values that the input binds are sent along as keys, a batch at a time. With none, the
 * endpoint is asked once in a run.
 */
final class ServiceOperator implements Operator {
  private static final int KEYS_PER_REQUEST = 200;

  /** With more keys than this, it is tried once whether the whole answer is small. */
  private static final int MANY_KEYS = 2000;

  private static final int SMALL_ANSWER_ROWS = 50_000;

  /** What a run knows of one endpoint. */
  private static final class Known {
    @Nullable JoinTable whole;
    long keys;
  }

  /**
   * Which variables a row binds, and which to blank nodes. Only rows of one form share a request.
   */
  private record Form(List<String> variables, BitSet blanks) {}

  private final Algebra.Service service;
  private final Leaves.ServiceUse use;
  private final List<String> names;
  private final int[] slots;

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
    RemoteService remote = new RemoteService(run, address, service.query(), names);
    if (use.once() && !service.silent()) {
      return stream(run, remote, input, sink);
    }
    Known known =
        run.local(this, HashMap<String, Known>::new).computeIfAbsent(address, _ -> new Known());
    if (known.whole != null) {
      return known.whole.join(run, input, sink);
    }
    Map<Form, Map<List<Term>, IntStream.Builder>> rows = new LinkedHashMap<>();
    for (int row = 0; row < input.size(); row++) {
      Form form = new Form(new ArrayList<>(), new BitSet());
      List<Term> key = new ArrayList<>();
      for (int column = 0; column < slots.length; column++) {
        int id = input.value(slots[column], row);
        Term term = id == Terms.UNBOUND ? null : run.terms().term(id);
        if (term != null && (term.kind() == TermKind.BLANK || canBeWritten(term))) {
          form.variables.add(names.get(column));
          form.blanks.set(column, term.kind() == TermKind.BLANK);
          key.add(form.blanks.get(column) ? RemoteService.STRANGER : term);
        }
      }
      rows.computeIfAbsent(form, _ -> new LinkedHashMap<>())
          .computeIfAbsent(key, _ -> IntStream.builder())
          .add(row);
      run.checkpoint();
    }
    long keysBefore = known.keys;
    known.keys += rows.values().stream().mapToInt(Map::size).sum();
    if (keysBefore <= MANY_KEYS && known.keys > MANY_KEYS) {
      known.whole = ifSmall(run, remote);
    }
    for (var group : rows.entrySet()) {
      if (!join(run, remote, known, group.getKey().variables, group.getValue(), input, sink)) {
        return false;
      }
    }
    return true;
  }

  /** Any other term is left to the join here. */
  private static boolean canBeWritten(Term term) {
    String iri = term.kind() == TermKind.IRI ? term.text() : term.datatype();
    return iri != null
        && iri.indexOf(':') > 0
        && iri.chars().noneMatch(unit -> unit <= ' ' || "<>\"{}|^`\\".indexOf(unit) >= 0)
        // SPARQL undoes these escapes before it reads a string.
        && !term.text().contains("\\u")
        && !term.text().contains("\\U");
  }

  private boolean stream(QueryRun run, RemoteService remote, Batch unit, Sink sink) {
    RemoteService.End end =
        remote.read(
            remote.pattern(),
            use.limit(),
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
    return end == RemoteService.End.WHOLE;
  }

  /** Joins the rows that bind the same variables. */
  private boolean join(
      QueryRun run,
      RemoteService remote,
      Known known,
      List<String> variables,
      Map<List<Term>, IntStream.Builder> rowsByKey,
      Batch input,
      Sink sink) {
    List<List<Term>> keys = List.copyOf(rowsByKey.keySet());
    int step = KEYS_PER_REQUEST;
    for (int from = 0; from < keys.size(); ) {
      List<List<Term>> some = keys.subList(from, Math.min(keys.size(), from + step));
      JoinTable table = known.whole;
      long bytes = 0;
      if (table == null) {
        try {
          table =
              variables.isEmpty()
                  ? fetch(run, remote, remote.pattern(), use.limit())
                  : fetch(run, remote, remote.pattern(variables, some), Long.MAX_VALUE);
          if (table == null && some.size() == 1) {
            throw remote.cutShort();
          }
        } catch (HindsightException failure) {
          table = excuse(run, failure);
          known.whole = table;
        }
        if (table == null) {
          step = (some.size() + 3) / 4;
          continue;
        }
        known.whole = variables.isEmpty() ? table : known.whole;
        bytes = JoinTable.bytes(slots.length, table.size());
        run.reserve(bytes);
      }
      int[] rows =
          some.stream().flatMapToInt(key -> requireNonNull(rowsByKey.get(key)).build()).toArray();
      boolean wanted = table.join(run, input.select(rows, rows.length), sink);
      run.release(variables.isEmpty() ? 0 : bytes);
      if (!wanted) {
        return false;
      }
      from += some.size();
    }
    return true;
  }

  /** Under SILENT, an endpoint that fails gives the one solution that binds nothing. */
  private JoinTable excuse(QueryRun run, HindsightException failure) {
    if (!service.silent() || !isOfEndpoint(failure)) {
      throw failure;
    }
    run.query().deadline().check();
    JoinTable unit = new JoinTable(new int[0]);
    unit.addAll(new int[0][], 1);
    return unit;
  }

  private static boolean isOfEndpoint(HindsightException failure) {
    return failure.code() == ErrorCode.SERVICE_FAILED
        || failure.code() == ErrorCode.ADDRESS_NOT_ALLOWED;
  }

  /** The whole answer, or null if it is large or the endpoint gives none without keys. */
  private @Nullable JoinTable ifSmall(QueryRun run, RemoteService remote) {
    try {
      JoinTable table = fetch(run, remote, remote.pattern(), SMALL_ANSWER_ROWS);
      if (table == null || table.size() >= SMALL_ANSWER_ROWS) {
        return null;
      }
      run.reserve(JoinTable.bytes(slots.length, table.size()));
      return table;
    } catch (HindsightException failure) {
      if (isOfEndpoint(failure)) {
        return null;
      }
      throw failure;
    }
  }

  /** Null if the endpoint cut its answer short. The caller reserves the table's memory. */
  private @Nullable JoinTable fetch(
      QueryRun run, RemoteService remote, String pattern, long limit) {
    JoinTable table = new JoinTable(slots);
    try {
      RemoteService.End end =
          remote.read(
              pattern,
              limit,
              page -> {
                table.addAll(page.columns(), page.size());
                run.reserve(JoinTable.bytes(slots.length, page.size()));
                return true;
              });
      return end == RemoteService.End.WHOLE ? table : null;
    } finally {
      run.release(JoinTable.bytes(slots.length, table.size()));
    }
  }
}

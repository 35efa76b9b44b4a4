package dev.hindsight.query.run;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.KeyedRows;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.Sink;
import dev.hindsight.operators.TupleSet;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.operators.fragment.Page;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.query.prune.RedundancyProofs;
import dev.hindsight.query.prune.ShardRouter;
import dev.hindsight.query.run.RemoteFragment.Sent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a repeated path, which would take a round for each level. Where a few nodes all go to
 * one node that has their whole store, that node sends the {@linkplain Plan.Edges edges} of the
 * next levels too.
 *
 * <p>They stand for a node's answer only if no other store would be asked about it. Whatever they
 * do not cover takes the plain way, as does everything once reading ahead has failed.
 */
final class StepOperator implements Operator {
  /** With more nodes in a level, its round is a small part of its cost. */
  private static final int MOST_STARTS = 256;

  /** A store does not read ahead through a longer list, and a run remembers no more edges. */
  private static final int MOST_EDGES = 8192;

  /** What one run has read ahead. */
  private final class Memory {
    /** Those whose edges are all known. */
    final TupleSet nodes = new TupleSet(1);

    final KeyedRows edges = new KeyedRows(plain.dispatch().keySlot(), 1);
    @Nullable Sent pending;
    int[] pendingStarts = {};
    boolean hasFailed;
    long bytes;
  }

  private final RemoteOperator plain;
  private final RemoteFragment ahead;
  private final ShardRouter router;
  private final int[] from;
  private final int[] to;

  StepOperator(Catalog catalog, RemoteOperator plain, int mostNodes) {
    this.plain = plain;
    Leaves.Dispatch dispatch = plain.dispatch();
    Fragment step = dispatch.fragment();
    from = step.keys();
    to = step.outputs();
    router = new ShardRouter(catalog, dispatch.stores(), dispatch.route(), from);
    Fragment edges =
        new Fragment(
            new Plan.Edges(step.plan(), from[0], to[0], mostNodes),
            step.slots(),
            new int[0],
            step.parameters(),
            from,
            new int[] {from[0], to[0]},
            false,
            0,
            true,
            new int[] {step.slots() - 1});
    ahead = new RemoteFragment(dispatch.with(edges), false);
  }

  @Override
  public void prefetch(Run run, Batch input) {
    QueryRun query = (QueryRun) run;
    Memory memory = run.local(this, Memory::new);
    if (memory.pending == null && query.calls().mayAskAhead()) {
      Batch rest = unknown(memory, input);
      if (rest.size() > 0 && !ask(query, memory, rest)) {
        plain.prefetch(run, rest);
      }
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    QueryRun query = (QueryRun) run;
    Memory memory = run.local(this, Memory::new);
    receive(query, memory);
    Batch rest = unknown(memory, input);
    if (rest.size() > 0 && ask(query, memory, rest)) {
      receive(query, memory);
      rest = unknown(memory, rest);
    }
    boolean wanted =
        (rest.size() == input.size() || joinKnown(run, memory, input, sink))
            && (rest.size() == 0 || plain.run(run, rest, sink));
    if (memory.edges.size() + memory.nodes.size() > 2 * MOST_EDGES) {
      run.forget(this);
      run.release(memory.bytes);
    }
    return wanted;
  }

  private Batch unknown(Memory memory, Batch input) {
    int[][] nodes = input.columns(from);
    return memory.nodes.size() == 0 ? input : input.where(row -> memory.nodes.find(nodes, row) < 0);
  }

  private boolean joinKnown(Run run, Memory memory, Batch input, Sink sink) {
    int[][] nodes = input.columns(from);
    int[] numbers = new int[input.size()];
    int afterLast = memory.nodes.size() + 1;
    for (int row = 0; row < numbers.length; row++) {
      int number = memory.nodes.find(nodes, row);
      numbers[row] = number < 0 ? afterLast : number + 1;
    }
    return memory.edges.join(run, input, numbers, to, sink);
  }

  /** Sends the rows' nodes to be read ahead from, and says whether it could. */
  private boolean ask(QueryRun run, Memory memory, Batch rows) {
    int[] starts = rows.columns(from)[0];
    if (memory.hasFailed
        || rows.size() > MOST_STARTS
        || JoinTable.anyUnbound(starts, rows.size())) {
      return false;
    }
    starts = Arrays.copyOf(starts, rows.size());
    List<Destination> all =
        run.destinations(route(run, new Batch(new int[][] {starts}, starts.length)));
    if (all.size() != 1 || !all.getFirst().hasWholeStore(run.query().catalog().layout())) {
      memory.hasFailed = !all.isEmpty();
      return false;
    }
    List<Sent> sent = new ArrayList<>(1);
    int[][] numberedStarts = {new int[starts.length], starts};
    ahead.send(run, numberedStarts, all.getFirst().withoutFallback(), false, MOST_EDGES, sent);
    if (sent.size() > 1) {
      sent.forEach(each -> each.call().close());
      memory.hasFailed = true;
      return false;
    }
    memory.pending = sent.getFirst();
    memory.pendingStarts = starts;
    return true;
  }

  private List<ShardRouter.Target> route(QueryRun run, Batch nodes) {
    return router.route(
        run,
        run.query(),
        nodes,
        0,
        -1L,
        ahead.dataset(run),
        run.federation().filters(),
        RedundancyProofs.Probe.NONE);
  }

  /** Takes in the answer that is on its way, if there is one and it fits in a page. */
  private void receive(QueryRun run, Memory memory) {
    Sent sent = memory.pending;
    if (sent == null) {
      return;
    }
    memory.pending = null;
    memory.hasFailed = true;
    try {
      Page page = ahead.nextPage(run, sent, 0);
      if (page.isLast()) {
        int[][] columns = new int[3][page.rows()];
        page.read(run, new int[1], 1, columns, 0, run.footprint());
        remember(run, memory, sent.call().store(), columns[1], columns[2]);
        memory.hasFailed = false;
        run.took(Shortcut.PATH_READ_AHEAD);
      }
    } catch (HolderPolicy.Unserved _) {
      run.lostTablesOf(sent.call().store());
    } finally {
      sent.call().close();
    }
  }

  /** Notes the edges of the nodes that a store has expanded, and that no other store may have. */
  private void remember(QueryRun run, Memory memory, int store, int[] sources, int[] targets) {
    TupleSet met = new TupleSet(1).expect(memory.pendingStarts.length + targets.length);
    int[][] starts = {memory.pendingStarts};
    met.addAll(starts, 0, starts[0].length, new int[starts[0].length]);
    int[][] sourceColumn = {sources};
    int[][] targetColumn = {targets};
    for (int row = 0; row < targets.length; row++) {
      if (targets[row] != Terms.UNBOUND) {
        met.add(targetColumn, row);
      }
    }
    boolean[] isOpen = new boolean[met.size()];
    for (int row = 0; row < targets.length; row++) {
      int node = met.find(sourceColumn, row);
      if (node < 0) {
        throw Decoder.malformed("an edge begins at a node that no other leads to");
      }
      isOpen[node] |= targets[row] == Terms.UNBOUND;
    }
    for (ShardRouter.Target target : route(run, met.rows())) {
      for (int node : target.keys()) {
        isOpen[node] |= target.shard().store() != store;
      }
    }
    int before = memory.nodes.size();
    int[][] metColumn = met.rows().columns();
    for (int node = 0; node < isOpen.length; node++) {
      if (!isOpen[node]) {
        memory.nodes.add(metColumn, node);
      }
    }
    int count = 0;
    for (int row = 0; row < sources.length; row++) {
      int number = memory.nodes.find(sourceColumn, row);
      if (number >= before) {
        sources[count] = number + 1;
        targets[count++] = targets[row];
      }
    }
    memory.edges.add(new int[][] {sources, targets}, new int[] {count}, memory.nodes.size(), false);
    long bytes = JoinTable.bytes(2, count + memory.nodes.size() - before);
    memory.bytes += bytes;
    run.reserve(bytes);
  }
}

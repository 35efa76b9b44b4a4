package dev.hindsight.query.plan;

import static java.util.Objects.requireNonNull;

import dev.hindsight.operators.CommonValues;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.ShorterSideOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Cuts a gateway's block into parts, so that each large cycle across shards can be closed from its
 * shorter side. A cycle is a pattern that binds a variable, up to a later one that ties it back to
 * what was bound before.
 *
 * @param blindRows the plan's measure of what is too few rows to weigh orders for
 */
record Cycles(
    PlanBuilder builder, Block block, Sources sources, Leaves leaves, int keySlot, int blindRows) {
  /** In blind rows. Fewer are not worth the rounds that their requests could otherwise share. */
  private static final double LEAST_ROWS = 5;

  /** With a lower fan-out, a pattern stays in the fragment before it, where it may drop rows. */
  private static final double MULTIPLYING = 8;

  List<Part> cut(List<Choices.Move> moves, Bound entry) {
    List<Part> parts = new ArrayList<>();
    int done = 0;
    for (int at = 0; at < moves.size(); at = Math.max(at + 1, done)) {
      if (isLarge(moves.get(at))) {
        Bound before = entry.after(block, moves.subList(0, at));
        int end = at + cycleLength(moves.subList(at, moves.size()), before);
        Bound start = entry.after(block, moves.subList(0, done));
        if (end > at && spansShards(moves.subList(done, end), start, end - at)) {
          List<Choices.Move> cycle = moves.subList(at, end);
          parts.addAll(plain(moves.subList(done, at), start));
          parts.add(new Part(cycle, null, before, demand -> plan(cycle, before, demand)));
          done = end;
        }
      }
    }
    parts.addAll(
        plain(moves.subList(done, moves.size()), entry.after(block, moves.subList(0, done))));
    return parts;
  }

  private boolean isLarge(Choices.Move move) {
    return block.item(move).operation() instanceof Pattern && move.rows() >= LEAST_ROWS * blindRows;
  }

  /** Of the cycle that the first move opens, or 0. */
  private int cycleLength(List<Choices.Move> moves, Bound before) {
    Item first = block.item(moves.getFirst());
    Slots fresh = first.variables().certain().minus(before.possible());
    for (int at = 1; at < moves.size() && extendsRows(first, before); at++) {
      Item item = block.item(moves.get(at));
      if (!item.repeatable()) {
        break;
      }
      if (extendsRows(item, before)
          && item.variables().certain().meets(fresh)
          && moves.subList(0, at).stream().noneMatch(move -> item.after().has(move.position()))) {
        return at + 1;
      }
      if (!item.operation().blocks().isEmpty()) {
        break;
      }
    }
    return 0;
  }

  private static boolean extendsRows(Item item, Bound before) {
    return item.operation() instanceof Pattern pattern
        && Slots.of(pattern.subject(), pattern.object()).meets(before.certain());
  }

  /**
   * Whether the last so many moves can stand apart, and are neither one fragment nor all on the
   * copy.
   */
  private boolean spansShards(List<Choices.Move> moves, Bound entry, int last) {
    Choices.Move first = moves.get(moves.size() - last);
    boolean startsPart =
        plain(moves.subList(0, moves.size() - last + 1), entry).getLast().moves().size() == 1;
    // What was learned may be the fan-out with the hubs avoided, so the catalog's counts too.
    return (startsPart || Math.max(first.fanOut(), first.catalogFanOut()) >= MULTIPLYING)
        && plain(moves, entry).getLast().moves().size() < last
        && !moves.subList(moves.size() - last, moves.size()).stream()
            .allMatch(move -> sources.isLocal(block.item(move).id()));
  }

  private Plan plan(List<Choices.Move> cycle, Bound before, RowDemand demand) {
    int origin = builder.freshSlot();
    int length = builder.freshSlot();
    RowDemand all = demand.ofAll(demand.live());
    List<Choices.Move> turned = new ArrayList<>(cycle);
    turned.addFirst(turned.removeLast());
    turned.replaceAll(Choices.Move::withAllKeys);
    Operator byRows =
        new ShorterSideOperator(
            way(cycle, before, all, length),
            builder.unplanned(() -> way(turned, before, all, length)),
            origin,
            length);
    Slots open = openEnd(cycle.getFirst(), before);
    return new Plan.External(
        open.isEmpty() || !open.equals(openEnd(cycle.getLast(), before))
            ? byRows
            : intersection(cycle, before, all, open.toArray()[0], byRows));
  }

  /** The one variable that a pattern in stores has a plain list of for each row, or none. */
  private Slots openEnd(Choices.Move move, Bound before) {
    Item item = block.item(move);
    Pattern pattern = (Pattern) item.operation();
    Slots open = pattern.variables().minus(before.certain());
    return pattern.fixedPredicate() != null
            && pattern.graph() == null
            && !sources.isLocal(item.id())
            && open.size() == 1
            && !open.meets(before.possible())
        ? open
        : Slots.NONE;
  }

  private Operator intersection(
      List<Choices.Move> cycle, Bound before, RowDemand demand, int slot, Operator otherwise) {
    List<Choices.Move> ends = List.of(cycle.getFirst(), cycle.getLast());
    List<Part> between = plain(cycle.subList(1, cycle.size() - 1), before.after(block, ends));
    boolean isRead =
        demand.live().has(slot) || between.stream().anyMatch(it -> it.mentioned(block).has(slot));
    CommonValues.Use use =
        isRead || !demand.allowsMerging()
            ? CommonValues.Use.VALUES
            : demand.distinct() ? CommonValues.Use.WHETHER_ANY : CommonValues.Use.NUMBER;
    // After other steps, the last pattern would be asked about other rows.
    Supplier<Integer> last = () -> builder.counter(block.item(ends.getLast()));
    int[] counters = {
      builder.counter(block.item(ends.getFirst())),
      between.isEmpty() ? last.get() : builder.unplanned(last)
    };
    return leaves.intersection(
        lists(ends.getFirst(), before, slot),
        builder.unplanned(() -> lists(ends.getLast(), before, slot)),
        new Leaves.Closing(
            new CommonValues(use, slot, builder.merges().countSlot(demand)),
            counters,
            Operators.compile(builder.unplanned(() -> builder.stages(block, between, demand))),
            otherwise,
            blindRows));
  }

  /** Whole lists, which other patterns with the same predicate can share. */
  private Leaves.Dispatch lists(Choices.Move move, Bound before, int slot) {
    Part part = plain(List.of(move.withAllKeys()), before).getFirst();
    return builder
        .newFragment()
        .dispatch(
            block,
            part,
            Choices.Method.BIND,
            requireNonNull(part.site()),
            RowDemand.all(Slots.NONE.with(slot), false),
            null,
            null,
            false);
  }

  private ShorterSideOperator.Way way(
      List<Choices.Move> moves, Bound before, RowDemand demand, int length) {
    Item first = block.item(moves.getFirst());
    Pattern pattern = (Pattern) first.operation();
    Plan.Sample sample = new Plan.Sample(pattern.match(false), 0, length);
    Operator lengths =
        sources.isLocal(first.id())
            ? Operators.compile(sample)
            : leaves.remote(
                new Leaves.Dispatch(
                    pattern.sampling(
                        sample, pattern.variables().and(before.possible()), length + 2),
                    sources.of(first.id()),
                    pattern,
                    keySlot,
                    false));
    List<Part> parts = plain(moves, before);
    List<Part> rest = parts.subList(1, parts.size());
    Slots live =
        rest.stream().map(part -> part.mentioned(block)).reduce(demand.live(), Slots::plus);
    return new ShorterSideOperator.Way(
        lengths,
        Operators.compile(
            builder.stages(block, parts.subList(0, 1), RowDemand.all(live, demand.distinct()))),
        Operators.compile(builder.stages(block, rest, demand)));
  }

  private List<Part> plain(List<Choices.Move> moves, Bound entry) {
    return Part.cut(block, moves, entry, sources, PlanBuilder.Mode.FRAGMENTS);
  }
}

package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;
import dev.hindsight.functions.TermOrder;
import dev.hindsight.quads.ShardView;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first rows of an order whose first key is the object of a required pattern. It takes
 * those objects from the {@link ObjectIndex}, the best first, and joins the rest to a few at a time
 * until it has enough. Objects that tie are never parted, so later keys decide as they would.
 */
final class BestFirst {
  private static final int FIRST_OBJECTS = 16;
  private static final int GROWTH = 8;

  /** Of the rows that the plain plan would begin with, it may take one in so many. */
  private static final int BUDGET_PARTS = 4;

  private record Source(ObjectIndex index, int[] places, Bounds.Span span, int[] added) {}

  private record Compiled(Bounds bounds, Operator seeded) {}

  private final Plan.Order order;

  private final MatchOperator pattern;
  private final List<MatchOperator> required;
  private final int slot;

  /** The rows expected of a plain plan's start that is no pattern, such as VALUES or a path. */
  private final long startRows;

  /** Most plans never need it. Runs share it, and a lost update does no harm. */
  private @Nullable Compiled compiled;

  private BestFirst(Plan.Order order, Plan.Match match, List<Plan.Match> all, long startRows) {
    this.order = order;
    this.startRows = startRows;
    pattern = new MatchOperator(match, false);
    required = all.stream().map(each -> new MatchOperator(each, false)).toList();
    slot = pattern.slot(2);
  }

  static @Nullable BestFirst of(Plan.Order order) {
    Plan head = Split.headOf(order.input());
    if (head == null
        || order.keys().isEmpty()
        || order.keys().getFirst().breaksTies()
        || !(order.keys().getFirst().value() instanceof Operand.Variable key)
        || !firstOf(order.input()).equals(head)) {
      return null;
    }
    List<Plan.Match> all =
        (head instanceof Plan.Conjunction joined
                ? joined.members().stream()
                    .filter(member -> member.after() == 0 && member.needs().length == 0)
                    .map(Plan.Member::plan)
                : Stream.of(head))
            .filter(Plan.Match.class::isInstance)
            .map(Plan.Match.class::cast)
            .toList();
    return all.stream()
        .filter(
            match ->
                match.object().equals(key)
                    && match.subject() instanceof Operand.Variable subject
                    && !subject.equals(key)
                    && !(match.predicate() instanceof Operand.Variable)
                    && match.graph() == null
                    && !match.firstOnly()
                    && beginsAt(head, subject.slot()))
        .findFirst()
        .map(match -> new BestFirst(order, match, all, startRows(head)))
        .orElse(null);
  }

  private static Plan firstOf(Plan plan) {
    return plan instanceof Plan.Sequence(var stages) ? firstOf(stages.getFirst().plan()) : plan;
  }

  private static long startRows(Plan head) {
    return head instanceof Plan.Conjunction joined
            && !(joined.members().getFirst().plan() instanceof Plan.Match)
        ? (long) joined.members().getFirst().fanOut()
        : Long.MAX_VALUE;
  }

  /** Otherwise the planned order would make a product of the rows that it is given. */
  private static boolean beginsAt(Plan head, int subject) {
    return !(head instanceof Plan.Conjunction joined)
        || IntStream.of(joined.members().getFirst().mentions()).anyMatch(each -> each == subject);
  }

  /**
   * Gives a sink at least the rows that are needed. If it says false, those that it gave are void.
   *
   * @param found how many of the needed ones the sink has so far
   */
  boolean gather(ShardRun run, Batch input, Sink sink, LongSupplier found) {
    if (!ParallelAggregation.isShareable(run, input) || !pattern.isApartFrom(input)) {
      return false;
    }
    long fewest = startRows;
    for (MatchOperator each : required) {
      fewest = each.isApartFrom(input) ? Math.min(fewest, each.estimate(run)) : 0;
      if (fewest < run.batchRows()) {
        return false;
      }
    }
    long budget = fewest / BUDGET_PARTS;
    boolean pays =
        2.0 * (double) order.needed() * (double) pattern.estimate(run) / (double) fewest
            < (double) budget;
    if (!pays) {
      return false;
    }
    Compiled own = compiled != null ? compiled : compile();
    List<Source> sources = sources(run, own.bounds);
    return sources != null
        && new Search(run, input, own.seeded, sink, found, budget).through(sources);
  }

  private Compiled compile() {
    Compiled made =
        new Compiled(
            new Bounds(slot, steps(order.input())), Operators.compile(seeded(order.input())));
    compiled = made;
    return made;
  }

  private static Stream<Plan> steps(Plan plan) {
    return switch (plan) {
      case Plan.Sequence(var stages) -> stages.stream().flatMap(stage -> steps(stage.plan()));
      case Plan.Conjunction joined -> joined.members().stream().map(Plan.Member::plan);
      default -> Stream.of(plan);
    };
  }

  /**
   * The plan for rows that have matched the pattern. History is not to learn from what it joins.
   */
  private Plan seeded(Plan plan) {
    if (plan instanceof Plan.Sequence(var stages)) {
      Plan.Stage first = stages.getFirst();
      return new Plan.Sequence(
          Stream.concat(
                  Stream.of(Plan.Stage.uncounted(seeded(first.plan()), first.dead())),
                  stages.stream().skip(1))
              .toList());
    }
    return plan
            instanceof
            Plan.Conjunction(
                var members,
                var given,
                var kept,
                var distinct,
                var blindRows,
                var merging)
        ? new Plan.Conjunction(
            members.stream()
                .map(
                    it ->
                        new Plan.Member(
                            it.plan(),
                            Plan.Stage.UNCOUNTED,
                            it.mentions(),
                            it.binds(),
                            it.needs(),
                            it.after(),
                            1))
                .toList(),
            IntStream.concat(IntStream.of(given), IntStream.of(pattern.slot(0), slot)).toArray(),
            kept,
            distinct,
            blindRows,
            merging)
        : plan;
  }

  /** Null unless all of the pattern's blocks are in order. */
  private @Nullable List<Source> sources(ShardRun run, Bounds bounds) {
    ShardView.Cursor cursor = run.cursor();
    cursor.preferObjectOrder();
    int[] ids = pattern.constants(run);
    long[] parts = run.seek(cursor, ids, false) ? cursor.split(Integer.MAX_VALUE) : new long[0];
    List<Source> sources = new ArrayList<>();
    for (long part : parts) {
      run.peek(cursor, ids, false);
      cursor.restrict(part);
      ShardView.Block block = cursor.block();
      if (block == null) {
        return null;
      }
      ObjectIndex index = ObjectIndexes.PROCESS.of(block);
      ObjectIndex.Order sorted = index == null ? null : index.order(run);
      if (index != null && sorted != null) {
        sources.add(
            new Source(
                index,
                sorted.places(),
                sorted.searchable()
                    ? bounds.within(run, index, sorted)
                    : new Bounds.Span(0, index.objects.length),
                IntStream.of(block.changes()).filter(object -> object > 0).toArray()));
      }
      run.checkpoint();
    }
    return parts.length > 0 && sources.size() == parts.length ? sources : null;
  }

  /** One run's way down the order. */
  private final class Search {
    private final ShardRun run;
    private final Batch input;
    private final Operator seeded;
    private final Sink sink;
    private final boolean descending = order.keys().getFirst().descending();
    private long budget;
    private final LongSupplier found;

    /** So many of the best objects have been joined. */
    private int done;

    Search(ShardRun run, Batch input, Operator seeded, Sink sink, LongSupplier found, long budget) {
      this.found = found;
      this.run = run;
      this.input = input;
      this.seeded = seeded;
      this.sink = sink;
      this.budget = budget;
    }

    boolean through(List<Source> sources) {
      for (long each = FIRST_OBJECTS; budget >= 0; each *= GROWTH) {
        long most = each;
        boolean areAll = sources.stream().allMatch(it -> it.span.to() - it.span.from() <= most);
        int[] objects = sources.stream().flatMapToInt(source -> best(source, most)).toArray();
        budget -= objects.length;
        if (budget < 0) {
          return false;
        }
        long[] ranked = ranked(objects);
        // Of the best so many, the last may tie with one that its block has not given.
        int safe = areAll ? ranked.length : (int) most - 1;
        while (ties(ranked, safe)) {
          safe--;
        }
        while (done < safe && found.getAsLong() < order.needed() && budget >= 0) {
          int end = Math.min(safe, 2 * done + 1);
          while (ties(ranked, end)) {
            end++;
          }
          join(Arrays.stream(ranked, done, end).mapToInt(key -> (int) key).toArray());
          done = end;
        }
        if (areAll || found.getAsLong() >= order.needed()) {
          break;
        }
      }
      return budget >= 0;
    }

    private IntStream best(Source source, long most) {
      int count = (int) Math.min(most, source.span.to() - source.span.from());
      int from = descending ? source.span.to() - count : source.span.from();
      return IntStream.concat(
          Arrays.stream(source.places, from, from + count)
              .map(place -> source.index.objects[place]),
          IntStream.of(source.added));
    }

    /** Each object once, below its rank, the best first. */
    private long[] ranked(int[] objects) {
      run.passed(objects.length);
      long sign = descending ? -1 : 1;
      return Fiber.offload(
          8L * objects.length,
          () -> {
            int[] ranks = TermOrder.looseRanks(run.terms(), objects, run::checkRoomFor);
            return IntStream.range(0, objects.length)
                .mapToLong(at -> (sign * ranks[at]) << Integer.SIZE | objects[at])
                .sorted()
                .distinct()
                .toArray();
          });
    }

    /** Whether an object has the rank of the one before it. */
    private static boolean ties(long[] ranked, int at) {
      return at > 0
          && at < ranked.length
          && ranked[at] >> Integer.SIZE == ranked[at - 1] >> Integer.SIZE;
    }

    private void join(int[] objects) {
      pattern.run(
          run,
          input.select(new int[objects.length], objects.length).with(slot, objects),
          matches -> {
            budget -= matches.size();
            return budget >= 0 && seeded.run(run, matches, sink);
          });
    }
  }
}

package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.load.Recorder.Repeat;
import dev.hindsight.faults.model.Entries;
import dev.hindsight.faults.model.Tags;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Draws the workload's writes, and remembers which ranges of entries later ones may remove. */
final class EntryWrites {
  private static final int BULK_ENTRIES = 2_000;

  /** From these on, an update's quads no longer travel with its record. */
  private static final int MEDIUM_ENTRIES = 200;

  private static final int KEPT_LOADS = 3;

  private static final int KEPT_SMALL_RANGES = 100;

  private final AtomicLong nextEntry = new AtomicLong(1);

  // Only acknowledged ranges are removed, each by one write, which makes effects commute.
  private final Queue<Range> smallRanges = new LinkedBlockingQueue<>();

  private final Queue<Range> loads = new LinkedBlockingQueue<>();

  private final Queue<Range> mediumRanges = new LinkedBlockingQueue<>();

  private final Queue<Range> patchedInBulk = new LinkedBlockingQueue<>();

  private final Gateways gateways;
  private final Recorder recorder;
  private final Questions questions;

  EntryWrites(Gateways gateways, Recorder recorder, Questions questions) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.questions = questions;
  }

  Callable<?> small(SplittableRandom random) {
    int first = random.nextInt(Entries.ACCOUNTS);
    int second = (first + random.nextInt(1, Entries.ACCOUNTS)) % Entries.ACCOUNTS;
    Change change =
        switch (random.nextInt(10)) {
          case 0, 1 -> new Change.Transfer(first, second, random.nextInt(1, 15));
          case 2 -> new Change.Increment(Entries.ACCOUNTS + random.nextInt(Entries.COUNTERS));
          case 3 -> new Change.Audit(first, second);
          case 4 -> new Change.Enlist(questions.group());
          default ->
              new Change.Swap(fresh(random.nextInt(1, 4)), oldest(smallRanges, KEPT_SMALL_RANGES));
        };
    return send(change, random);
  }

  Callable<?> bulk(SplittableRandom random) {
    Range old = oldest(loads, KEPT_LOADS);
    return send(
        old.count() > 0 ? new Change.Unload(old) : new Change.Load(fresh(BULK_ENTRIES)), random);
  }

  Callable<?> medium(SplittableRandom random) {
    Range added = fresh(random.nextInt(MEDIUM_ENTRIES, 2 * MEDIUM_ENTRIES));
    return send(new Change.Swap(added, oldest(mediumRanges, 1)), random);
  }

  /** Most are small, but some add as much as a load, or delete one. */
  Callable<?> patch(SplittableRandom random) {
    boolean large = random.nextInt(8) == 0;
    Range added = fresh(large ? BULK_ENTRIES : random.nextInt(1, 20));
    Range removed = (large ? patchedInBulk : smallRanges).poll();
    return send(new Change.Patch(added, removed == null ? Range.EMPTY : removed), random);
  }

  Callable<?> retag(SplittableRandom random) {
    return send(new Change.Retag(random.nextInt(Tags.ITEMS), random.nextInt(Tags.ITEMS)), random);
  }

  Callable<?> send(Change change, SplittableRandom random) {
    Repeat repeat = Repeat.any(random);
    return () -> {
      Write write = recorder.write(gateways.choose(), change, repeat);
      if (write.acknowledgement().isPresent()) {
        if (change instanceof Change.Swap(Range added, _)) {
          (added.count() < MEDIUM_ENTRIES ? smallRanges : mediumRanges).add(added);
        } else if (change instanceof Change.Load(Range added)) {
          loads.add(added);
        } else if (change instanceof Change.Patch(Range added, _)) {
          (added.count() < BULK_ENTRIES ? smallRanges : patchedInBulk).add(added);
        }
        questions.hearOf(change);
      }
      return write;
    };
  }

  Range fresh(int count) {
    return new Range(nextEntry.getAndAdd(count), count);
  }

  private static Range oldest(Queue<Range> ranges, int kept) {
    return ranges.size() > kept ? ranges.remove() : Range.EMPTY;
  }
}

package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.model.Cases;
import dev.hindsight.faults.model.Entries;
import dev.hindsight.faults.model.Tags;
import java.util.List;
import java.util.SplittableRandom;

/** Draws what to ask, and how. Many questions are about what was written last. */
final class Questions {
  private static final List<Shape> ENTRY_SHAPES =
      List.of(
          Shape.JOIN,
          Shape.PARTS,
          Shape.UNCITED,
          Shape.COUNT,
          Shape.COUNT_EXISTS,
          Shape.ENTRY,
          Shape.HOMES,
          Shape.REACH);
  private static final long GROUP_MICROS = 3_000_000;

  private final RunClock clock;
  private volatile long latestEntry = 1;
  private volatile Change.Retag latestRetag = new Change.Retag(0, 0);

  Questions(RunClock clock) {
    this.clock = clock;
  }

  void hearOf(Change acknowledged) {
    switch (acknowledged) {
      case Change.Swap(Change.Range added, Change.Range removed) ->
          latestEntry = removed.count() > 0 && added.count() == 1 ? removed.first() : added.first();
      case Change.Patch(Change.Range added, _) -> latestEntry = added.first();
      case Change.Load(Change.Range added) -> latestEntry = added.first();
      case Change.Retag retag -> latestRetag = retag;
      default -> {}
    }
  }

  /** The group that is being joined now. */
  int group() {
    return Entries.FIRST_GROUP + (int) (clock.micros() / GROUP_MICROS);
  }

  /** The popular topics are not the large ones. */
  private static long popular(SplittableRandom random) {
    long rank = (long) (Entries.TOPICS * Math.pow(random.nextDouble(), 4));
    return rank * 37 + 111;
  }

  private long topic(long popular, SplittableRandom random) {
    return random.nextInt(4) == 0 ? Entries.topic(latestEntry) : popular % Entries.TOPICS;
  }

  View view(SplittableRandom random) {
    long popular = popular(random);
    long topic = topic(popular, random);
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> new View(Shape.JOIN, topic);
      case 3, 4 -> new View(Shape.PARTS, topic);
      case 5 -> new View(Shape.COUNT, popular % Entries.SOURCES);
      case 6, 7 -> new View(Shape.ENTRY, latestEntry);
      case 8 -> View.BALANCES;
      default ->
          new View(
              Shape.CELL, random.nextBoolean() ? group() : random.nextInt(Entries.FIRST_GROUP));
    };
  }

  /** Any question about entries whose answer is known for a token with some stores too. */
  View entryView(SplittableRandom random) {
    long popular = popular(random);
    Shape shape = ENTRY_SHAPES.get(random.nextInt(ENTRY_SHAPES.size()));
    return switch (shape) {
      case JOIN, PARTS, UNCITED -> new View(shape, topic(popular, random));
      case COUNT, COUNT_EXISTS -> new View(shape, popular % Entries.SOURCES);
      default -> new View(shape, latestEntry);
    };
  }

  View search(SplittableRandom random) {
    long entry = random.nextInt(4) == 0 ? random.nextLong(latestEntry + 1) : latestEntry;
    return new View(Shape.SEARCH, entry / Entries.PER_SEARCH);
  }

  View tagView(SplittableRandom random) {
    Change.Retag latest = latestRetag;
    List<Integer> items = List.of(latest.gaining(), latest.losing(), random.nextInt(Tags.ITEMS));
    return Tags.viewOf(items.get(Math.min(2, random.nextInt(4))));
  }

  View caseView(SplittableRandom random) {
    return Cases.viewOf(random.nextBoolean() ? latestRetag.gaining() : random.nextInt(Cases.COUNT));
  }

  static Mode anyMode(SplittableRandom random) {
    return random.nextBoolean() ? Mode.DEFAULT : uncached(random, false);
  }

  /** Any mode, or one that reads the stores. */
  static Mode everyMode(SplittableRandom random) {
    return random.nextInt(3) == 0 ? uncached(random, true) : anyMode(random);
  }

  static Mode uncached(SplittableRandom random, boolean onStores) {
    if (random.nextBoolean()) {
      return onStores ? Mode.STORES : Mode.UNCACHED;
    }
    return onStores ? Mode.STORES_BASELINE : Mode.BASELINE;
  }
}

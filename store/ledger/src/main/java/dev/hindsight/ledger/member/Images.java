package dev.hindsight.ledger.member;

import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.Setup;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The images of a member's log that others are copying. For the member's thread. */
final class Images {
  private static final int MOST_KEPT = 3;
  private static final long IDLE_MICROS = 10_000_000;

  private static final class Image {
    final long index;
    final CompletableFuture<List<byte[]>> records;
    long usedMicros;

    Image(long index, CompletableFuture<List<byte[]>> records, long usedMicros) {
      this.index = index;
      this.records = records;
      this.usedMicros = usedMicros;
    }
  }

  /** By edition, the oldest first. */
  private final SequencedMap<Long, Image> lent = new LinkedHashMap<>();

  private final Setup setup;

  Images(Setup setup) {
    this.setup = setup;
  }

  /** Whether a new copy can begin with the newest that is here. */
  boolean reaches(long index) {
    return !lent.isEmpty() && lent.lastEntry().getValue().index >= index;
  }

  /** Whether one more may be added without ending a copy that is under way. */
  boolean hasRoom() {
    lent.values()
        .removeIf(
            image ->
                lent.size() >= MOST_KEPT
                    && image.records.isDone()
                    && setup.home().nowMicros() - image.usedMicros > IDLE_MICROS / 20);
    return lent.size() < MOST_KEPT;
  }

  /** Takes one that reaches at least this index. */
  void add(long index, CompletableFuture<List<byte[]>> records) {
    lent.put(setup.random().nextLong(), new Image(index, records, setup.home().nowMicros()));
  }

  /** Takes an era's first log, whose edition is the era. Only its founders get it. */
  void addSeed(long era, List<byte[]> records) {
    lent.putFirst(
        era, new Image(-1, CompletableFuture.completedFuture(records), setup.home().nowMicros()));
  }

  void keepOnly(long edition) {
    lent.keySet().retainAll(Set.of(edition));
  }

  CompletableFuture<byte[]> read(LogPage.Request request) {
    long edition =
        (request.edition() == LogPage.COMMITTED || request.edition() == LogPage.ANY)
                && reaches(request.leastIndex())
            ? lent.lastEntry().getKey()
            : request.edition();
    Image image = lent.get(edition);
    if (image == null) {
      throw LogPage.gone();
    }
    image.usedMicros = setup.home().nowMicros();
    return image.records.thenApply(
        records -> {
          int from = (int) request.cursor();
          int to = from;
          for (long bytes = 0; to < records.size() && bytes < LogPage.FULL_BYTES; to++) {
            bytes += records.get(to).length;
          }
          return new LogPage(edition, records.subList(from, to), to == records.size() ? 0 : to)
              .toBytes();
        });
  }

  void expire() {
    lent.values().removeIf(image -> setup.home().nowMicros() - image.usedMicros > IDLE_MICROS);
  }

  void clear() {
    lent.clear();
  }
}

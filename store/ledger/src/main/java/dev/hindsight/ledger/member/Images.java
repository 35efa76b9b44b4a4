package dev.hindsight.ledger.member;

import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The images of a member's log that others are copying. For the member's thread. */
final class Images {
  private static final int MOST_KEPT = 3;
  private static final long IDLE_MICROS = 10_000_000;

  /** An image that nobody is reading gives way after this, which bounds how often one is made. */
  private static final long REST_MICROS = 500_000;

  /** An image whose readers have not all finished gives way after this. They sync each page. */
  private static final long PAGE_MICROS = 3_000_000;

  private static final long POLL_MICROS = 20_000;

  private static final class Image {
    final long index;
    final CompletableFuture<List<byte[]>> records;
    long usedMicros;

    /** The copies that have begun, and not reached its end. */
    int readers;

    Image(long index, CompletableFuture<List<byte[]>> records, long usedMicros) {
      this.index = index;
      this.records = records;
      this.usedMicros = usedMicros;
    }
  }

  /** By edition, the oldest first. */
  private final SequencedMap<Long, Image> lent = new LinkedHashMap<>();

  private final MemberContext context;

  Images(MemberContext context) {
    this.context = context;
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
                    && context.home().nowMicros() - image.usedMicros
                        > (image.readers > 0 ? PAGE_MICROS : REST_MICROS));
    return lent.size() < MOST_KEPT;
  }

  /**
   * Serves a request, once there is an image for it or room for one. So all who have had to wait
   * share the next image.
   */
  CompletableFuture<byte[]> inTurn(
      LogPage.Request request, Supplier<CompletableFuture<byte[]>> serve) {
    return inTurn(request, serve, context.home().nowMicros() + IDLE_MICROS);
  }

  private CompletableFuture<byte[]> inTurn(
      LogPage.Request request, Supplier<CompletableFuture<byte[]>> serve, long endMicros) {
    if (reaches(request.leastIndex())
        || !isFirst(request)
        || hasRoom()
        || context.home().nowMicros() > endMicros) {
      return serve.get();
    }
    return context.home().delay(POLL_MICROS).thenCompose(_ -> inTurn(request, serve, endMicros));
  }

  private static boolean isFirst(LogPage.Request request) {
    return request.edition() == LogPage.COMMITTED || request.edition() == LogPage.ANY;
  }

  /** Takes one that reaches at least this index. */
  void add(long index, CompletableFuture<List<byte[]>> records) {
    lent.put(context.random().nextLong(), new Image(index, records, context.home().nowMicros()));
  }

  /** Takes an era's first log, whose edition is the era. Only its founders get it. */
  void addSeed(long era, List<byte[]> records) {
    lent.putFirst(
        era, new Image(-1, CompletableFuture.completedFuture(records), context.home().nowMicros()));
  }

  void keepOnly(long edition) {
    lent.keySet().retainAll(Set.of(edition));
  }

  CompletableFuture<byte[]> read(LogPage.Request request) {
    long edition =
        isFirst(request) && reaches(request.leastIndex())
            ? lent.lastEntry().getKey()
            : request.edition();
    Image image = lent.get(edition);
    if (image == null) {
      throw LogPage.gone();
    }
    image.usedMicros = context.home().nowMicros();
    image.readers += request.cursor() == 0 ? 1 : 0;
    return (image.records.isDone() ? image.records : context.atHome(image.records))
        .thenApply(
            records -> {
              int from = (int) request.cursor();
              int to = from;
              for (long bytes = 0; to < records.size() && bytes < LogPage.FULL_BYTES; to++) {
                bytes += records.get(to).length;
              }
              image.usedMicros = context.home().nowMicros();
              image.readers -= to == records.size() ? 1 : 0;
              return new LogPage(edition, records.subList(from, to), to == records.size() ? 0 : to)
                  .toBytes();
            });
  }

  void expire() {
    lent.values().removeIf(image -> context.home().nowMicros() - image.usedMicros > IDLE_MICROS);
  }

  void clear() {
    lent.clear();
  }
}

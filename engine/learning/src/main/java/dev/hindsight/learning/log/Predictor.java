package dev.hindsight.learning.log;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.LogBatch;
import dev.hindsight.learning.history.ShapeHistory;
import dev.hindsight.learning.history.SharedFanOuts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** What a planner has learned from its log, and what it publishes from that. It does no I/O. */
final class Predictor {
  private static final int MAX_SHAPES = 10_000;
  private static final int MAX_ORIGINS = 10_000;
  private static final int MAX_REPAIR_BYTES = 4 << 20;

  /**
   * Planners under load always differ by the batches in flight. That much is not worth a repair.
   */
  private static final double REPAIR_MARGIN = 1.1;

  private final Partitions partitions;

  // Shapes with a decision are kept apart, so that no flood of one-off shapes can push them out.
  private final Map<String, ShapeHistory> undecided = bounded(MAX_SHAPES);
  private final Map<String, ShapeHistory> decided = bounded(MAX_SHAPES);
  private final Map<String, Long> changedAt = bounded(MAX_SHAPES);
  private final Map<Long, Long> lastSequence = bounded(MAX_ORIGINS);

  /** Cursors start anywhere, so that one from another planner or an earlier start is told apart. */
  private final long firstCursor = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2);

  private long cursor = firstCursor;

  Predictor(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Returns false for a batch that was taken before. */
  boolean add(LogBatch batch) {
    if (batch.sequence() <= lastSequence.getOrDefault(batch.origin(), 0L)) {
      return false;
    }
    lastSequence.put(batch.origin(), batch.sequence());
    batch.samples().forEach(sample -> history(sample.shape()).add(sample));
    for (Decision decision : batch.decisions()) {
      ShapeHistory history = history(decision.shape());
      if (history.changes().add(decision)) {
        publish(history);
      }
    }
    return true;
  }

  void merge(ShapeHistory theirs) {
    ShapeHistory history = history(theirs.shape());
    history.merge(theirs);
    if (!history.changes().all().isEmpty()) {
      publish(history);
    }
  }

  Stream<ShapeHistory> shapes() {
    return Stream.concat(decided.values().stream(), undecided.values().stream());
  }

  SharedFanOuts fanOuts(int partition) {
    return SharedFanOuts.of(shapes(partition).flatMap(history -> history.classes().stream()));
  }

  Publication publication(int partition, long since, SharedFanOuts fanOuts) {
    long after = since >= firstCursor && since <= cursor ? since : 0;
    List<Decision> decisions =
        decided.values().stream()
            .filter(history -> partitions.of(history.shape()) == partition)
            .filter(history -> changedAt.getOrDefault(history.shape(), cursor) > after)
            .flatMap(history -> history.changes().all().stream())
            .toList();
    return new Publication(cursor, decisions, fanOuts);
  }

  void writeDigests(int partition, Encoder out) {
    out.list(
        shapes(partition).toList(),
        (_, history) ->
            out.string(history.shape()).number(history.runs()).signed(history.changes().digest()));
  }

  /** The shapes of which this planner knows something that the one with these digests does not. */
  byte[] repairs(int partition, Decoder digests) {
    record Digest(long runs, long decisions) {}
    Map<String, Digest> theirs = new HashMap<>();
    for (int left = digests.count(); left > 0; left--) {
      theirs.put(digests.string(), new Digest(digests.number(), digests.signed()));
    }
    Encoder out = new Encoder();
    shapes(partition)
        .filter(
            history -> {
              Digest digest = theirs.get(history.shape());
              return digest == null
                  || history.runs() > digest.runs() * REPAIR_MARGIN
                  || history.changes().digest() != digest.decisions();
            })
        .takeWhile(_ -> out.size() < MAX_REPAIR_BYTES)
        .forEach(history -> history.write(out));
    return out.toBytes();
  }

  private Stream<ShapeHistory> shapes(int partition) {
    return shapes().filter(history -> partitions.of(history.shape()) == partition);
  }

  private ShapeHistory history(String shape) {
    ShapeHistory history = decided.get(shape);
    return history != null ? history : undecided.computeIfAbsent(shape, ShapeHistory::new);
  }

  private void publish(ShapeHistory history) {
    undecided.remove(history.shape());
    decided.put(history.shape(), history);
    changedAt.put(history.shape(), ++cursor);
  }

  private static <K, V> Map<K, V> bounded(int size) {
    return Caffeine.newBuilder().maximumSize(size).executor(Runnable::run).<K, V>build().asMap();
  }
}

package dev.hindsight.learning.log;

import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.LogBatch;
import dev.hindsight.learning.history.Sample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway has yet to append to one partition. It is bounded, and counts what it sheds.
 *
 * <p>In runs, {@code offered = logged + shed + waiting} at all times.
 */
final class UnsentRecords {
  static final int MAX_WHOLE = 16_384;
  static final int MAX_FOLDED = 8_192;
  private static final int MAX_DECISIONS = 16_384;
  private static final int MAX_BATCH = 4_096;

  private final long origin = ThreadLocalRandom.current().nextLong();
  private final LinkedHashMap<String, Decision> decisions = new LinkedHashMap<>();
  private final ArrayDeque<Sample> whole = new ArrayDeque<>();
  private final ArrayDeque<Sample> folded = new ArrayDeque<>();
  private @Nullable LogBatch unacknowledged;
  private long sequence;
  private long offered;
  private long logged;
  private long shed;
  private long shedWhole;

  void offer(Sample sample) {
    boolean isFolded = sample.kind() == Sample.Kind.FOLDED;
    ArrayDeque<Sample> queue = isFolded ? folded : whole;
    offered += sample.runs().count();
    queue.add(sample);
    if (queue.size() > (isFolded ? MAX_FOLDED : MAX_WHOLE)) {
      long runs = queue.remove().runs().count();
      shed += runs;
      shedWhole += isFolded ? 0 : runs;
    }
  }

  void offer(Decision decision) {
    decisions.put(
        decision.shape() + '/' + decision.shapeClass() + '/' + decision.number(), decision);
    if (decisions.size() > MAX_DECISIONS) {
      decisions.pollFirstEntry();
    }
  }

  /** The batch to send: the same one, until it is acknowledged. */
  @Nullable LogBatch next() {
    if (unacknowledged == null && !isEmpty()) {
      List<Sample> samples = new ArrayList<>();
      while (samples.size() < MAX_BATCH && !(whole.isEmpty() && folded.isEmpty())) {
        samples.add(whole.isEmpty() ? folded.remove() : whole.remove());
      }
      unacknowledged = new LogBatch(origin, ++sequence, List.copyOf(decisions.values()), samples);
      decisions.clear();
    }
    return unacknowledged;
  }

  void acknowledge(LogBatch batch) {
    if (batch == unacknowledged) {
      logged += batch.runs();
      unacknowledged = null;
    }
  }

  /** Whether a full batch waits. */
  boolean hasBacklog() {
    return whole.size() + folded.size() >= MAX_BATCH;
  }

  boolean isEmpty() {
    return unacknowledged == null && decisions.isEmpty() && whole.isEmpty() && folded.isEmpty();
  }

  LogClient.Counts counts() {
    return new LogClient.Counts(logged, shed, shedWhole, offered - logged - shed);
  }
}

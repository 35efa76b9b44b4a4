package dev.hindsight.copy;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.copy.CopyLender.Answer;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whom a holder asks for its group's copy, and how long it waits, so that only one of them
 * merges. The first holder in the list that answers builds from the replicas.
 */
final class LenderChoice {
  private static final Logger LOG = LoggerFactory.getLogger(LenderChoice.class);

  /**
   * The wait for a builder that never finishes, for each holder ahead in the list. If all gave up
   * together, their builds would swamp the replicas.
   */
  static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** A large copy gets more: three times what eight slow cores took. */
  private static final long PATIENCE_NANOS_PER_BYTE = 200;

  private static final long LEAST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The builder's core is what all wait for, so the longer it takes the less it is asked. */
  private static final long MOST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int WAITED_PER_PAUSE = 20;

  /** A silent builder may only be busy. It is waited for about as long as building would take. */
  private static final long SILENCE_NANOS_PER_BYTE = 400;

  private static final long MOST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(90);

  /** A builder that is down is waited for only as long as a lost connection takes to return. */
  private static final long DOWN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int ROUNDS_PER_SURVEY = 10;
  private static final int BUILDERS_ASKED = 3;
  private static final int OTHERS_ASKED = 3;

  /** Those after so many in the list leave the builders alone for as long as they can. */
  private static final int FRONT = 16;

  /** The other holders, and time. */
  interface Peers {
    /** After {@code YES} the copy is here. */
    Answer takeFrom(String node);

    /** Whether a node that has just failed to answer is dead or paused, and not only busy. */
    default boolean isDown(String node) {
      return false;
    }

    default long nanos() {
      return Time.nanos();
    }

    default void sleep(long nanos) {
      Fiber.sleepNanos(nanos);
    }
  }

  private final Peers peers;
  private final Runnable checkCancelled;
  private final List<String> builders;
  private final List<String> others;

  /** Whom a holder behind the front waits for. Each is asked by a few, however many there are. */
  private final List<String> ahead;

  private final long patienceNanos;
  private final long silenceNanos;
  private long promisedNanos;

  LenderChoice(
      String self, List<String> holders, long expectedBytes, Peers peers, Runnable checkCancelled) {
    this.peers = peers;
    this.checkCancelled = checkCancelled;
    builders = holders.subList(0, Math.clamp(holders.indexOf(self), 0, BUILDERS_ASKED));
    int place = holders.indexOf(self);
    ahead =
        place < FRONT
            ? List.of()
            : IntStream.of(place - 1, place / 2, place / 2 - 1, place / 4)
                .mapToObj(holders::get)
                .toList();
    others = new ArrayList<>(holders);
    others.remove(self);
    others.removeAll(builders);
    patienceNanos =
        Math.max(PATIENCE_NANOS, expectedBytes * PATIENCE_NANOS_PER_BYTE)
            * Math.max(1, holders.indexOf(self));
    silenceNanos = Math.min(MOST_SILENCE_NANOS, expectedBytes * SILENCE_NANOS_PER_BYTE);
  }

  /** False if this gateway should build the copy itself. It blocks. */
  boolean borrow() {
    long start = peers.nanos();
    promisedNanos = start;
    for (int round = 0; peers.nanos() - start < patienceNanos; round++) {
      Answer answer = askAhead();
      answer = answer == Answer.NO ? askAround(round % ROUNDS_PER_SURVEY == 0) : answer;
      if (answer == Answer.YES || answer == Answer.NO) {
        return answer == Answer.YES;
      }
      long pause = answer == Answer.BUSY ? 0 : (peers.nanos() - start) / WAITED_PER_PAUSE;
      peers.sleep(Math.clamp(pause, LEAST_PAUSE_NANOS, MOST_PAUSE_NANOS));
    }
    return false;
  }

  /** The most hopeful answer of those ahead, which wait for the builder in the same way. */
  private Answer askAhead() {
    Answer best = Answer.NO;
    for (int at = 0; at < ahead.size() && best != Answer.YES; at++) {
      best = better(best, requireNonNullElse(ask(ahead.get(at)), Answer.NO));
    }
    promisedNanos = best == Answer.NO ? promisedNanos : peers.nanos();
    return best;
  }

  /** The most hopeful answer. While a builder is at work, others are asked only in a survey. */
  private Answer askAround(boolean survey) {
    Answer best = Answer.NO;
    for (String node : builders) {
      Answer answer = ask(node);
      if (answer == Answer.LATER || answer == Answer.BUSY) {
        promisedNanos = peers.nanos();
      } else if (answer == null) {
        long waitNanos = Math.min(silenceNanos, peers.isDown(node) ? DOWN_NANOS : Long.MAX_VALUE);
        answer = peers.nanos() - promisedNanos < waitNanos ? Answer.LATER : Answer.NO;
        best = better(best, answer);
        continue;
      }
      best = better(best, answer);
      if (best == Answer.YES || (best == Answer.LATER && !survey)) {
        return best;
      }
    }
    Collections.shuffle(others);
    for (String node : others.subList(0, Math.min(OTHERS_ASKED, others.size()))) {
      Answer answer = ask(node);
      if (answer == Answer.YES) {
        return answer;
      }
      best = answer == Answer.BUSY ? answer : best;
    }
    return best;
  }

  private static Answer better(Answer one, Answer other) {
    return one.compareTo(other) >= 0 ? one : other;
  }

  /** Null if it did not answer, or its copy did not come. */
  private @Nullable Answer ask(String node) {
    checkCancelled.run();
    try {
      return peers.takeFrom(node);
    } catch (HindsightException failure) {
      LOG.debug("{} lent no copy: {}", node, failure.getMessage());
      return null;
    }
  }
}

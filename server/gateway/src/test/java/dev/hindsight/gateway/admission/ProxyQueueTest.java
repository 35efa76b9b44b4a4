package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy passes requests on in order, to a loop that serves 8,000 a second. */
class ProxyQueueTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long COST = SECOND / 8000;
  private static final long START = 5 * SECOND;
  private static final long SETTLED = START + 4 * SECOND;
  private static final long END = SETTLED + 20 * SECOND;

  private final LongSummaryStatistics answers = new LongSummaryStatistics();
  private int refused;
  private int refusedOnceSettled;
  private int refusedWrites;
  private long pauseNanos;
  private long writeCost = COST;

  /** The proxy's clock is a year ahead, and counts whole milliseconds. */
  private LongUnaryOperator clock = nanos -> nanos / MILLI * MILLI + 365 * 86_400 * SECOND;

  private void offer(double load) {
    Random random = new Random(1);
    ProxyQueue queue = new ProxyQueue(clock.applyAsLong(0), 0);
    long now = 0;
    int requests = 0;
    for (long due = 0; due < END; ) {
      now = Math.max(now, due);
      now += Math.max(0, pauseNanos - now % (10 * SECOND));
      boolean isWrite = ++requests % 20 == 0;
      if (queue.sheds(clock.applyAsLong(due), isWrite, now)) {
        refusedWrites += isWrite ? 1 : 0;
        now += COST / 10;
        refused++;
        refusedOnceSettled += due > SETTLED ? 1 : 0;
      } else {
        now += isWrite ? writeCost : COST;
        if (due > SETTLED) {
          answers.accept(now - due);
        }
      }
      due += (long) (random.nextExponential() * COST / (due < START ? 0.5 : load));
    }
  }

  private void stepTheClockBackAt(long when) {
    LongUnaryOperator before = clock;
    clock = nanos -> before.applyAsLong(nanos) - (nanos > when ? 60 * SECOND : 0);
  }

  @ParameterizedTest
  @CsvSource({"1.1, 0.95", "2, 0.85", "5, 0.5"})
  void theExcessIsRefusedAndTheRestIsPrompt(double load, double served) {
    offer(load);
    assertTrue(answers.getMax() < 40 * MILLI, answers.toString());
    assertTrue(answers.getCount() > served * (END - SETTLED) / COST, answers.toString());
    assertEquals(0, refusedWrites);
  }

  /** A write holds a connection for as long as twenty queries do. */
  @Test
  void writesThatFillTheConnectionsByThemselvesAreRefusedToo() {
    writeCost = 20 * COST;
    offer(2);
    assertTrue(answers.getMax() < 40 * MILLI, answers.toString());
    assertTrue(answers.getCount() > 0.35 * (END - SETTLED) / COST, answers.toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 400, 900})
  void aPauseRefusesNobody(int millis) {
    pauseNanos = millis * MILLI;
    offer(0.85);
    assertEquals(0, refused);
  }

  @Test
  void aStepOfTheProxysClockRefusesNobodyBelowThePeak() {
    stepTheClockBackAt(START + SECOND);
    offer(0.85);
    assertEquals(0, refused);
  }

  @Test
  void aStepDuringAnOverloadIsSoonForgotten() {
    stepTheClockBackAt(START + SECOND);
    offer(2);
    assertTrue(answers.getCount() > 0.85 * (END - SETTLED) / COST, answers.toString());
    assertTrue(refusedOnceSettled > 0);
  }

  /** Their waits grow as the host slows, but no queue of theirs can. */
  @Test
  void aFewClientsThatEachAwaitTheirAnswerAreNotRefusedOnAnUnsteadyHost() {
    Random random = new Random(1);
    ProxyQueue queue = new ProxyQueue(0, 0);
    ArrayDeque<Long> sent = new ArrayDeque<>(Collections.nCopies(16, 0L));
    for (long now = 0; now < END; ) {
      refused += queue.sheds(sent.remove(), false, now) ? 1 : 0;
      now += (long) (random.nextExponential() * (double) (now % SECOND) / 100);
      now += COST;
      sent.add(now);
    }
    assertEquals(0, refused);
  }

  /** One of hundreds of gateways is offered 100 a second, and its few connections carry 60. */
  @Test
  void aSmallShareOfALongQueueIsRefusedInTime() {
    Random random = new Random(1);
    ProxyQueue queue = new ProxyQueue(0, 0);
    long longestWait = 0;
    for (long due = 0, now = 0; due < END; due += (long) (random.nextExponential() * 10 * MILLI)) {
      now = Math.max(now, due);
      longestWait = Math.max(longestWait, now - due);
      now += queue.sheds(due, false, now) ? MILLI : SECOND / 60;
    }
    assertTrue(longestWait < 750 * MILLI, longestWait / MILLI + " ms");
  }

  @Test
  void aClockThatIsSlowRefusesNobody() {
    clock = nanos -> nanos / 200 * 199;
    offer(0.85);
    assertEquals(0, refused);
  }
}

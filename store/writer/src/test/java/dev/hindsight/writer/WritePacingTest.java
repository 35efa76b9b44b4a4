package dev.hindsight.writer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WritePacingTest {
  private static final long WRITE_MILLIS = 10;
  private static final long PATIENT_WRITE_MILLIS = 50;

  /**
   * The share of the last five seconds' writes that were let wait. Each of {@code clients} writes
   * again once answered.
   */
  private static double patientShare(WritePacing patience, double arrivalsPerMilli, int clients) {
    Random random = new Random(1);
    PriorityQueue<Long> ends = new PriorityQueue<>();
    int writes = 0;
    int patient = 0;
    double nextArrival = arrivalsPerMilli == 0 ? Double.MAX_VALUE : 0;
    for (long now = 0; now < 10_000; now++) {
      int beginning = clients - Math.min(clients, ends.size());
      for (; nextArrival <= now; nextArrival += random.nextExponential() / arrivalsPerMilli) {
        beginning++;
      }
      for (; beginning > 0; beginning--) {
        boolean waits = patience.enter(now);
        ends.add(now + (waits ? PATIENT_WRITE_MILLIS : WRITE_MILLIS));
        writes += now >= 5_000 ? 1 : 0;
        patient += now >= 5_000 && waits ? 1 : 0;
      }
      while (!ends.isEmpty() && ends.element() <= now) {
        ends.remove();
        patience.leave(now);
      }
    }
    return (double) patient / writes;
  }

  @Test
  void writesThatArriveIndependentlyWait() {
    for (double perMilli : List.of(0.02, 0.15, 0.75, 1.5, 3.0, 10.0)) {
      double share = patientShare(new WritePacing(false, 0), perMilli, 0);
      assertTrue(share > 0.9, share + " at " + perMilli);
    }
  }

  @Test
  void clientsThatWaitForEachAnswerDoNot() {
    for (int clients : List.of(1, 2, 8, 32)) {
      assertEquals(0, patientShare(new WritePacing(true, 0), 0, clients), clients + " clients");
    }
  }

  @Test
  void rareWritesWaitOnlyInALargeCluster() {
    assertEquals(0, patientShare(new WritePacing(false, 0), 0.002, 0));
    assertEquals(1, patientShare(new WritePacing(true, 0), 0.002, 0));
  }
}

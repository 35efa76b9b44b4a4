package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SeatTest {
  /** For ten seconds, of 10,000 queries a second. */
  @ParameterizedTest
  @CsvSource({"1, 20, 5000", "5, 20, 1050", "5, 1000, 100"})
  void writesAreShedAsQueriesAreUnlessTheyAreFew(int admitsOneIn, int perWrite, int expected) {
    Seat seat = new Seat(new Client("a"), 0);
    int written = 0;
    for (int query = 0; query < 100_000; query++) {
      long now = query * 100_000L;
      if (query % admitsOneIn == 0) {
        seat.queryAdmitted();
      } else {
        seat.queryRefused(now);
      }
      written += query % perWrite == 0 && seat.mayWrite(now) ? 1 : 0;
    }
    assertEquals(expected, written, expected / 20.0);
  }

  @Test
  void aSteadyWriterIsNotRefusedForItsQueries() {
    assertEquals(0, refusedOf(90));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void norIsAFastOne() {
    assertEquals(0, refusedOf(300));
  }

  /** In ten seconds, in which all of its queries are refused. */
  private static int refusedOf(int writesPerSecond) {
    Seat seat = new Seat(new Client("a"), 0);
    int refused = 0;
    for (long now = 0; now < 10 * Simulation.SECOND; now += Simulation.SECOND / writesPerSecond) {
      for (int query = 0; query < 20; query++) {
        seat.queryRefused(now);
      }
      refused += seat.mayWrite(now) ? 0 : 1;
    }
    return refused;
  }
}

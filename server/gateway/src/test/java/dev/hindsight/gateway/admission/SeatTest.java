package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeatTest {
  /** For ten seconds, of 10,000 queries a second. */
  @ParameterizedTest
  @CsvSource({"1, 20, 5000", "5, 20, 1200", "5, 1000, 100"})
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
}

package dev.hindsight.gateway.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestStartTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "t=1800000000.125",
        "1800000000125",
        "t=1800000000125000",
        "t=1800000000125000000"
      })
  void everyUsualUnitGivesTheSameTime(String value) {
    assertEquals(1.800000000125e18, (double) RequestStart.nanosOf(value).orElseThrow(), 1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "t=", "t=0000000000", "t=-1800000000", "NaN", "1e400", "t=12"})
  void anythingElseIsIgnored(String value) {
    assertTrue(RequestStart.nanosOf(value).isEmpty());
  }
}

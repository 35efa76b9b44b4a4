package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterAgeTest {
  @ParameterizedTest
  @CsvSource({
    "all members are new,                  6 7 6,       true",
    "its own node        is a member,   0 900 900,   false",
    "the ledger has just got its quorum,   0 5 900,     true",
    "the only member has run on,           900,         false",
    "the only member is new,               4,           true"
  })
  void aClusterIsStartingUnlessMostMembersAreOld(String name, String seconds, boolean starting) {
    var ages = Stream.of(seconds.split(" ")).map(Long::parseLong).map(TimeUnit.SECONDS::toNanos);
    assertEquals(starting, ClusterAge.isStarting(ages.toList()), name);
  }
}

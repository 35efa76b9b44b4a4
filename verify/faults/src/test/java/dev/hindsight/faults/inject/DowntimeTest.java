package dev.hindsight.faults.inject;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.history.Outage;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The ledger is on l, the gateway on g, store a on a1 to a3, store b on b, and store c on c. */
class DowntimeTest {
  private static final long SECOND = 1_000_000;

  private final Downtime downtime = new Downtime(allReadyBut());

  private static Status allReadyBut(String... starting) {
    return new Status(
        List.of(),
        Stream.of("l", "g", "a1", "a2", "a3", "b", "c")
            .map(name -> node(name, List.of(starting).contains(name) ? "starting" : "ready"))
            .toList());
  }

  private static Status.Node node(String name, String state) {
    String role =
        switch (name) {
          case "l" -> "ledger";
          case "g" -> "gateway";
          default -> "replica";
        };
    List<Status.Shard> shards =
        role.equals("replica") ? List.of(new Status.Shard(name.substring(0, 1), 0)) : List.of();
    return new Status.Node(name, 0, List.of(role), shards, List.of(), "", state, "");
  }

  @Test
  void anOutageLastsFromTheLossOfAMajorityUntilSoonAfterItsReturn() {
    downtime.hit(SECOND, List.of("a1"), false);
    downtime.hit(5 * SECOND, List.of("a1", "a2"), false);
    downtime.seen(8 * SECOND, allReadyBut("a1"));
    downtime.seen(9 * SECOND, allReadyBut("a1", "a2"));
    assertTrue(downtime.outages().getFirst().to() > 1000 * SECOND);

    downtime.seen(20 * SECOND, allReadyBut("a1"));
    downtime.seen(90 * SECOND, allReadyBut());
    downtime.recovered(91 * SECOND);
    assertEquals(
        List.of(new Outage(5 * SECOND, 30 * SECOND, Outage.Reach.STORES, Set.of("a"), false)),
        downtime.outages());
  }

  @Test
  void mostStoresStopAllWritesAndTheLedgerStopsEverything() {
    downtime.hit(1, List.of("b", "c"), false);
    downtime.hit(2, List.of("b", "c", "l"), false);
    downtime.seen(3, allReadyBut());
    downtime.recovered(4);
    assertEquals(
        List.of(
            new Outage(1, 4, Outage.Reach.WRITES, Set.of("b", "c"), false),
            new Outage(2, 4, Outage.Reach.EVERYTHING, Set.of("a", "b", "c"), false)),
        downtime.outages());
  }
}

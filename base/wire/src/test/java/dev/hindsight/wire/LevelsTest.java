package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LevelsTest {
  private final List<NettyNetwork> networks = new ArrayList<>();

  private NettyNetwork start(String name, int lowest, int highest) {
    networks.add(
        NetworkTest.echoing(
            new NettyNetwork("c", name, 1, null, new Release("r" + highest, lowest, highest))));
    return networks.getLast();
  }

  private static void connect(NettyNetwork from, NettyNetwork to) {
    from.locate(to.self(), to.listen(Address.parse("127.0.0.1:0")));
  }

  @AfterEach
  void stop() {
    networks.forEach(NettyNetwork::close);
  }

  @Test
  void aRiseIsRecordedBeforeTheNextMessageInEitherDirection() {
    NettyNetwork a = start("a", 1, 3);
    NettyNetwork b = start("b", 1, 4);
    AtomicInteger recorded = new AtomicInteger();
    b.knownLevel().recordWith(recorded::set);
    b.serve(
        Service.NODE, _ -> CompletableFuture.completedFuture(new byte[] {recorded.byteValue()}));
    connect(a, b);
    assertEquals(0, NetworkTest.call(a, "b").join()[0]);

    a.learnLevel(2);
    assertEquals(2, NetworkTest.call(a, "b").join()[0]);
    b.learnLevel(3);
    b.learnLevel(1);
    NetworkTest.call(a, "b").join();
    assertEquals(3, a.level());
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void anOldNodeLearnsThatItIsOutdated(boolean oldCalls, boolean wasConnected) {
    NettyNetwork old = start("old", 1, 1);
    NettyNetwork later = start("later", 1, 2);
    NettyNetwork from = oldCalls ? old : later;
    NettyNetwork to = oldCalls ? later : old;
    connect(from, to);
    if (wasConnected) {
      NetworkTest.call(from, to.self()).join();
    }
    AtomicInteger handled = new AtomicInteger();
    to.serve(
        Service.NODE, _ -> CompletableFuture.completedFuture(new byte[handled.incrementAndGet()]));

    later.learnLevel(2);

    assertEquals(
        ErrorCode.NODE_UNREACHABLE,
        NetworkTest.failureOf(NetworkTest.call(from, to.self())).code());
    HindsightException refusal = NetworkTest.failureOf(old.knownLevel().outdated());
    assertEquals(ErrorCode.TOO_NEW, refusal.code());
    assertTrue(refusal.getMessage().startsWith("old is refused: the cluster is at level 2"));
    assertEquals(0, handled.get());
  }

  @Test
  void belowItsLowestLevelAReleaseTalksOnlyToItself() {
    NettyNetwork later = start("later", 2, 3);
    NettyNetwork same = start("same", 2, 3);
    NettyNetwork old = start("old", 1, 2);
    Address address = later.listen(Address.parse("127.0.0.1:0"));
    List.of(same, old).forEach(caller -> caller.locate("later", address));
    later.learnLevel(1);

    NetworkTest.call(same, "later").join();
    assertEquals(
        "later is unreachable: it has release r3, and at level 1 it does not work with old, which has release r2",
        NetworkTest.failureOf(NetworkTest.call(old, "later")).getMessage());

    NettyNetwork finished = start("finished", 1, 2);
    finished.locate("later", address);
    finished.learnLevel(2);
    NetworkTest.call(finished, "later").join();
  }

  @Test
  void releasesWithNoLevelInCommonDoNotTalk() {
    NettyNetwork far = start("far", 2, 3);
    connect(far, start("old", 1, 1));
    assertEquals(
        "old is unreachable: it has level 1, and far has levels 2 to 3",
        NetworkTest.failureOf(NetworkTest.call(far, "old")).getMessage());
  }
}

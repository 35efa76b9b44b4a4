package dev.hindsight.gateway.forward;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.placement.Group;
import dev.hindsight.copy.placement.Groups;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HoldersTest implements Network {
  private static final List<String> NAMES =
      IntStream.range(0, 30).mapToObj(at -> (at < 10 ? "near" : "far") + at).toList();
  private static final Groups GROUPS =
      new Groups(List.of(new Group(CopyScope.whole(1), NAMES, List.of(), 1)), "");
  private static final int[] COVERING = {0};

  private final List<CompletableFuture<byte[]>> calls = new ArrayList<>();

  @Override
  public String self() {
    return "self";
  }

  @Override
  public CompletableFuture<byte[]> call(String node, Service service, byte[] request, long millis) {
    calls.add(new CompletableFuture<>());
    return calls.getLast();
  }

  @Override
  public int distance(String node) {
    return node.startsWith("near") ? 1 : 2;
  }

  private Holders at(int place) {
    return new Holders(this, new EmbeddedChannel().eventLoop(), place);
  }

  private static Set<String> chosen(Holders holders) {
    Set<String> names = new HashSet<>();
    for (int draw = 0; draw < 200; draw++) {
      names.add(holders.choose(GROUPS, COVERING, List.of()).holder.name);
    }
    return names;
  }

  @Test
  void eachGatewayUsesThreeNearHoldersAndTogetherTheyUseAll() {
    Set<String> all = new HashSet<>();
    for (int place = 0; place < 10; place++) {
      Set<String> own = chosen(at(place));
      assertEquals(3, own.size());
      all.addAll(own);
    }
    assertEquals(Set.copyOf(NAMES.subList(0, 10)), all);
  }

  @Test
  void theLessBusyIsChosen() {
    Holders holders = at(0);
    HolderLink busy = holders.choose(GROUPS, COVERING, List.of()).holder;
    busy.send(new byte[0], 1000);
    assertFalse(chosen(holders).contains(busy.name));
  }

  @Test
  void aSlowHolderGetsFewQueriesButEnoughToRecover() {
    Holders holders = at(0);
    HolderLink slow = holders.choose(GROUPS, COVERING, List.of()).holder;
    slow.took(30_000_000, System.nanoTime() + 10_000_000_000L);

    long share =
        IntStream.range(0, 10_000)
            .filter(_ -> holders.choose(GROUPS, COVERING, List.of()).holder == slow)
            .count();

    assertTrue(share > 300 && share < 800, share + " of 10,000, where a nineteenth is due");
  }

  @Test
  void itTriesAFewHoldersAndLastAFarOne() {
    Holders holders = at(0);
    List<HolderLink> tried = new ArrayList<>();
    IntStream.range(0, 4).forEach(_ -> tried.add(holders.choose(GROUPS, COVERING, tried).holder));
    assertNull(holders.choose(GROUPS, COVERING, tried));
    assertEquals(1, tried.stream().filter(holder -> holder.name.startsWith("far")).count());
  }

  @Test
  void aSlowQueryIsWaitedForButAPausedHolderIsNot() {
    HolderLink holder = new HolderLink("other", this);
    CompletableFuture<byte[]> reply = holder.send(new byte[0], 60_000);
    for (int tick = 0; tick < 100; tick++) {
      holder.tick();
      calls.stream().skip(1).forEach(ping -> ping.complete(new byte[0]));
    }
    assertFalse(reply.isDone());

    IntStream.range(0, 10).forEach(_ -> holder.tick());
    assertTrue(reply.isCompletedExceptionally());
    assertFalse(holder.isAnswering(System.nanoTime()));

    calls.getLast().complete(new byte[0]);
    assertTrue(holder.isAnswering(System.nanoTime()));
  }
}

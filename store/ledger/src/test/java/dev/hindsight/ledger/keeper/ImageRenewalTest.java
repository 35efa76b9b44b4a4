package dev.hindsight.ledger.keeper;

import static dev.hindsight.ledger.keeper.SampleLogs.entries;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageRenewalTest {
  private static final List<String> MEMBERS = List.of("leader", "second", "third");
  private static final int KEEPERS = 8;

  private final Set<String> sources = new HashSet<>();
  private final Set<Long> renewedAt = new HashSet<>();
  private long index;

  @Test
  void keepersOfOneLogAskFollowersAtDifferentEntries(@TempDir Path folder) {
    Network network =
        new Network() {
          @Override
          public String self() {
            return "keeper";
          }

          @Override
          public CompletableFuture<byte[]> call(
              String node, Service service, byte[] request, long timeoutMillis) {
            return CompletableFuture.completedFuture(answer(node, request));
          }
        };
    Random random = new Random(1);
    for (int number = 0; number < KEEPERS; number++) {
      Keeper keeper =
          new Keeper(
              folder.resolve("k" + number),
              network,
              MEMBERS,
              new NoReplicas(),
              Runnable::run,
              random,
              8_000);
      for (index = 1; index < 55; index++) {
        AppendRequest.Step step =
            index == 1
                ? new AppendRequest.Refill(List.of())
                : new AppendRequest.Append(
                    new Position(1, index - 1, 1), entries(1, index, index, 1));
        AppendRequest append =
            new AppendRequest(
                "leader", 1, Ancestry.FIRST, index, List.of(), List.of(), 0, 0, step, 0);
        keeper.handle(append.encode().toBytes()).join();
      }
      keeper.close().join();
    }

    assertTrue(renewedAt.size() > KEEPERS / 2, renewedAt.toString());
    assertEquals(Set.of("second", "third"), sources);
  }

  private byte[] answer(String member, byte[] request) {
    if (LedgerRequest.of(new Decoder(request)) == LedgerRequest.STATUS) {
      return new MemberStatus(
              member, 0, 1, true, true, true, "leader", 1, index, 0, List.of(), "", false)
          .toBytes();
    }
    if (index > 1) {
      sources.add(member);
      renewedAt.add(index);
    }
    return new LogPage(1, SampleLogs.image(Ancestry.FIRST, List.of(entries(1, 1, index, 1))), 0)
        .toBytes();
  }

  private static final class NoReplicas implements Replicas {
    @Override
    public CompletableFuture<int[]> deliver(Delivery delivery) {
      return CompletableFuture.completedFuture(serving());
    }

    @Override
    public boolean areRead() {
      return false;
    }

    @Override
    public int[] serving() {
      return new int[0];
    }

    @Override
    public boolean diskTakesWrites() {
      return true;
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> applied() {
      return CompletableFuture.completedFuture(Map.of());
    }
  }
}

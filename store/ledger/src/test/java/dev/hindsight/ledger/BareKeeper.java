package dev.hindsight.ledger;

import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.ledger.keeper.Keeper;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.keeper.Replicas;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A real keeper on a node whose shards hold nothing, and take whatever they are sent. */
public final class BareKeeper implements Replicas, AutoCloseable {
  private static final int MOST_SHARDS = 8;

  private final ExecutorService disk =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final Keeper keeper;

  public BareKeeper(Path folder, Network network, List<String> members) {
    keeper = new Keeper(folder, network, members, this, disk, new Random(), Keeper.USUAL_LOG_BYTES);
    network.serve(Service.KEEPER, keeper);
  }

  public boolean hasCaughtUp() {
    KeeperMetadata metadata = keeper.metadata();
    return metadata != null && metadata.logState() == LogState.CURRENT;
  }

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
    return IntStream.range(0, MOST_SHARDS).toArray();
  }

  @Override
  public boolean diskTakesWrites() {
    return true;
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> applied() {
    return CompletableFuture.completedFuture(Map.of());
  }

  @Override
  public void close() {
    keeper.close().join();
    disk.close();
  }
}

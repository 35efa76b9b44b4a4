package dev.hindsight.replica;

import dev.hindsight.catalog.Shard;
import dev.hindsight.commit.protocol.ReplicaRequest;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.storage.ShardStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's stored data, in the highest-numbered folder {@code data-N}. A copy from a peer is made
 * in {@code incoming} and takes the next number by one rename. Damaged data is left where it is,
 * under a lower number, until the replica has caught up without it. Methods may block.
 */
final class DataFolders implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolders.class);
  private static final String PREFIX = "data-";

  private final Path folder;
  private final Consumer<HindsightException> onFailure;
  private volatile ShardStore store;
  private long number;
  private boolean hasLeftovers = true;

  DataFolders(Path folder, Consumer<HindsightException> onFailure) throws IOException {
    this.folder = Folders.create(folder);
    this.onFailure = onFailure;
    Folders.delete(folder.resolve("incoming"));
    number = numbers().max(Long::compare).orElse(0L);
    ShardStore opened;
    try {
      opened = open(number);
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.CORRUPT) {
        throw failure;
      }
      LOG.warn("{} will be repaired from a peer: {}", folder, failure.getMessage());
      opened = open(++number);
    }
    store = opened;
  }

  private ShardStore open(long which) throws IOException {
    ShardStore opened = ShardStore.open(Folders.create(folder.resolve(PREFIX + which)));
    opened.failure().thenAccept(onFailure);
    return opened;
  }

  private Stream<Long> numbers() throws IOException {
    return Folders.list(folder).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.matches(PREFIX + "\\d{1,18}"))
        .map(name -> Long.parseLong(name.substring(PREFIX.length())));
  }

  ShardStore store() {
    return store;
  }

  /** See {@link ShardDisk#copy}. */
  void copy(Peers peers, String node, int source, long leastVersion, Shard shard)
      throws IOException {
    Loans.Offer offer =
        Loans.Offer.decode(peers.ask(node, source, new ReplicaRequest.Borrow(leastVersion)));
    LOG.info("copying shard {} at version {} from {}", source, offer.version(), node);
    Path incoming = folder.resolve("incoming");
    try {
      Files.createDirectory(incoming);
      for (int i = 0; i < offer.files().size(); i++) {
        int file = i;
        peers.download(
            node,
            source,
            offset -> new ReplicaRequest.ReadCheckpoint(offer.loan(), file, offset),
            offer.files().get(file).length(),
            incoming.resolve(offer.files().get(file).name()));
      }
      try (ShardStore copy = ShardStore.install(incoming, offer.manifest())) {
        if (source != shard.id()) {
          copy.keepSubjects(shard.fromKey(), shard.toKey());
        }
      }
      adopt(incoming);
    } finally {
      Folders.delete(incoming);
    }
  }

  private synchronized void adopt(Path incoming) throws IOException {
    Files.move(incoming, folder.resolve(PREFIX + (number + 1)), StandardCopyOption.ATOMIC_MOVE);
    try {
      Folders.sync(folder);
      ShardStore replaced = store;
      store = open(number + 1);
      number++;
      hasLeftovers = true;
      replaced.close();
    } catch (IOException | RuntimeException failure) {
      // The folder that a restart would use is no longer the open one.
      onFailure.accept(HindsightException.of(failure));
      throw failure;
    }
  }

  synchronized void deleteReplaced() throws IOException {
    if (hasLeftovers) {
      for (long old : numbers().filter(other -> other < number).toList()) {
        Folders.delete(folder.resolve(PREFIX + old));
      }
      hasLeftovers = false;
    }
  }

  @Override
  public void close() {
    store.close();
  }
}

package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger's idempotency keys, for a rebuild: a numbered file with all of them, then one for each
 * addition. If any is damaged, the ledger gives all again. Methods may block.
 */
final class KeyFiles {
  private static final Logger LOG = LoggerFactory.getLogger(KeyFiles.class);
  private static final SealedFile KIND = new SealedFile("hindsight-keys", 2);
  private static final SealedFile BARE = new SealedFile(KIND.marker(), 1);
  private static final int MOST_FILES = 128;
  private static final long MOST_ADDED_BYTES = 4 << 20;

  /** A rebuild hears a majority of every shard, so a few shards' nodes are enough. */
  private static final int KEEPING_STORES = 4;

  private final Path folder;
  private volatile Mark through = Mark.NONE;
  private volatile int files;
  private volatile long addedBytes;

  KeyFiles(Path folder) {
    this.folder = folder;
    through = whole().through();
  }

  /** These are the nodes that the ledger has note its facts first. */
  static boolean areKeptBy(String node, Layout layout) {
    return layout.liveStores().stream()
        .limit(KEEPING_STORES)
        .anyMatch(store -> layout.shardsOf(store.id()).getFirst().voters().contains(node));
  }

  Mark through() {
    return through;
  }

  boolean isScattered() {
    return files > MOST_FILES || addedBytes > MOST_ADDED_BYTES;
  }

  private List<Long> numbers() throws IOException {
    return Files.exists(folder)
        ? Folders.list(folder).stream()
            .map(file -> file.getFileName().toString())
            .filter(name -> name.matches("\\d{1,18}"))
            .map(Long::valueOf)
            .sorted()
            .toList()
        : List.of();
  }

  synchronized void note(KeyTable table) throws IOException {
    if (table.all() || table.keys().length > 0) {
      List<Long> earlier = numbers();
      long number = earlier.isEmpty() ? 0 : earlier.getLast() + 1;
      KIND.write(Folders.create(folder).resolve(Long.toString(number)), table::encode);
      for (long old : table.all() ? earlier : List.<Long>of()) {
        Files.delete(folder.resolve(Long.toString(old)));
      }
      files = table.all() ? 1 : earlier.size() + 1;
      addedBytes = table.all() ? 0 : addedBytes + table.keys().length;
    }
    through = table.through();
  }

  synchronized KeyTable whole() {
    try {
      List<KeyTable> newestFirst = new ArrayList<>();
      for (long number : numbers().reversed()) {
        newestFirst.add(read(folder.resolve(Long.toString(number))));
        if (newestFirst.getLast().all()) {
          Encoder keys = new Encoder();
          newestFirst.reversed().forEach(part -> keys.raw(part.keys(), 0, part.keys().length));
          return new KeyTable(newestFirst.getFirst().through(), true, keys.toBytes());
        }
      }
    } catch (IOException damaged) {
      LOG.warn("the ledger will give its keys again: {}", damaged.getMessage());
    }
    return KeyTable.NONE;
  }

  private static KeyTable read(Path file) throws IOException {
    try {
      return KeyTable.decode(KIND.read(file));
    } catch (IOException otherFormat) {
      KeyTable bare = KeyTable.decode(BARE.read(file));
      return new KeyTable(bare.through(), bare.all(), KeyTable.ofBare(bare.keys(), 0));
    }
  }
}

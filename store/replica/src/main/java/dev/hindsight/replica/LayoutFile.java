package dev.hindsight.replica;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Folders;
import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest layout that this node has been given, kept for when the ledger loses it. Without it, a
 * rebuild could look for a shard where it no longer is. Other nodes keep it too, so a file that is
 * damaged or cannot be written stops nothing.
 */
final class LayoutFile {
  private static final Logger LOG = LoggerFactory.getLogger(LayoutFile.class);
  private static final SealedFile KIND = new SealedFile("hindsight-layout", 1);

  private final Path file;
  private volatile Layout newest = Layout.EMPTY;

  LayoutFile(Path folder) {
    file = folder.resolve("layout");
    try {
      if (Files.exists(file)) {
        newest = Layout.decode(KIND.read(file));
      }
    } catch (IOException damaged) {
      LOG.warn("the ledger will give the layout again: {}", damaged.getMessage());
    }
  }

  Layout newest() {
    return newest;
  }

  /** It blocks. For one thread at a time. */
  void note(Layout layout) {
    if (layout.epoch() > newest.epoch()) {
      newest = layout;
      try {
        Folders.create(requireNonNull(file.getParent()));
        KIND.write(file, layout::encode);
      } catch (IOException failure) {
        LOG.warn("the layout could not be noted: {}", failure.toString());
      }
    }
  }
}

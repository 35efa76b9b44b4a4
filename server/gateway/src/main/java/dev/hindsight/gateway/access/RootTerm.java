package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For a gateway that has been down since before an upgrade, and so has told the ledger of no root
 * token. Its folder may name the term in which it got the token, and ending root begins a new term.
 * Nothing writes that file any more.
 */
final class RootTerm {
  private static final Logger LOG = LoggerFactory.getLogger(RootTerm.class);
  private static final SealedFile FILE = new SealedFile("root term", 1);
  static final String SETTING = "root-term/v1";

  private @Nullable String own;

  RootTerm(Path file, String rootHash) {
    try {
      Decoder in = Files.exists(file) ? FILE.read(file) : null;
      own = in != null && in.string().equals(rootHash) ? in.string() : null;
    } catch (IOException damaged) {
      LOG.warn("It is ignored: {}", damaged.toString());
    }
  }

  static Change.Setting next() {
    return new Change.Setting(SETTING, UUID.randomUUID().toString());
  }

  boolean isOver(Catalog catalog) {
    return own != null && !own.equals(catalog.settings().getOrDefault(SETTING, own));
  }
}

package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.CommitListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gateways' root tokens may differ, and none knows the others'. So revoking root begins a new term,
 * and each gateway's token holds only for the term in which the gateway got it.
 */
final class RootTerm implements CommitListener {
  private static final Logger LOG = LoggerFactory.getLogger(RootTerm.class);
  private static final SealedFile FILE = new SealedFile("root term", 1);
  private static final String SETTING = "root-term/v1";

  private final Path file;
  private final String rootHash;
  private final AtomicReference<@Nullable String> own = new AtomicReference<>();
  private boolean noted;

  RootTerm(Path file, String rootHash) {
    this.file = file;
    this.rootHash = rootHash;
    try {
      Decoder in = Files.exists(file) ? FILE.read(file) : null;
      noted = in != null && in.string().equals(rootHash);
      own.set(in != null && noted ? in.string() : null);
    } catch (IOException damaged) {
      LOG.warn("It is written anew: {}", damaged.toString());
    }
  }

  static Change.Setting next() {
    return new Change.Setting(SETTING, UUID.randomUUID().toString());
  }

  /** A rebuilt ledger knows of no term, and has ended the root tokens by itself. */
  boolean isOver(Catalog catalog) {
    String present = catalog.settings().getOrDefault(SETTING, "");
    own.compareAndSet(null, present);
    return !present.isEmpty() && !present.equals(own.get());
  }

  /** It blocks, the first time. */
  synchronized void note() {
    String term = own.get();
    if (!noted && term != null) {
      try {
        FILE.write(file, out -> out.string(rootHash).string(term));
        noted = true;
      } catch (IOException failure) {
        LOG.debug("Cannot write {} yet: {}", file, failure.toString());
      }
    }
  }

  @Override
  public void changed(Change change, Catalog after) {}

  @Override
  public void jumped(Catalog to) {
    var _ = isOver(to);
  }
}

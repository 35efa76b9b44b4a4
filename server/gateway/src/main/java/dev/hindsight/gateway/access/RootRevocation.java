package dev.hindsight.gateway.access;

import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's own note that its root token was revoked, for a start while the ledger is down. */
final class RootRevocation {
  private static final Logger LOG = LoggerFactory.getLogger(RootRevocation.class);
  private static final SealedFile FILE = new SealedFile("revoked root", 1);

  private final Path file;
  private final String rootHash;
  private volatile boolean noted;

  RootRevocation(Path file, String rootHash) {
    this.file = file;
    this.rootHash = rootHash;
    try {
      noted = file.toFile().exists() && FILE.read(file).string().equals(rootHash);
    } catch (IOException _) {
      // Without its note the token waits for the ledger.
      noted = true;
    }
  }

  boolean isNoted() {
    return noted;
  }

  /** It blocks, the first time. */
  synchronized void note() {
    if (!noted) {
      noted = true;
      try {
        FILE.write(file, out -> out.string(rootHash));
      } catch (IOException failure) {
        LOG.warn("Cannot write {}: {}", file, failure.toString());
      }
    }
  }
}

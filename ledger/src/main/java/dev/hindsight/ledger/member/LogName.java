package dev.hindsight.ledger.member;

import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells one Raft history from another, whose terms and indexes may be the same. Members share a
 * name, 0 at first, and those that take part in an operator's command get a higher one. Members
 * with different names exchange no Raft message.
 */
record LogName(Path file) {
  /** Of a member whose file is damaged. It is no other's, so the member starts over. */
  static final long UNKNOWN = -1;

  private static final SealedFile KIND = new SealedFile("hindsight-log-name", 1);

  long read() {
    try {
      return Files.exists(file) ? KIND.read(file).fixed() : 0;
    } catch (IOException damaged) {
      return UNKNOWN;
    }
  }

  void write(long name) throws IOException {
    KIND.write(file, out -> out.fixed(name));
  }
}

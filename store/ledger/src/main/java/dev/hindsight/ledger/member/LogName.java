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
  static final long UNKNOWN = -2;

  /** An odd name says that the log began in format 1, which its entries do not show. */
  static final long OF_FIRST_FORMAT = 1;

  private static final SealedFile KIND = new SealedFile("hindsight-log-name", 1);

  /** The format of the entries that came before the first era. */
  static int earlierFormat(long name) {
    return (name & OF_FIRST_FORMAT) != 0 ? 1 : 3;
  }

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

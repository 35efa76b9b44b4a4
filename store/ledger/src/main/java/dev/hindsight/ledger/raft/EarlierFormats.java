package dev.hindsight.ledger.raft;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Reads a ledger that release 0.3.0 or an earlier one wrote. The module server/upgrade can. */
public interface EarlierFormats {
  /** Refuses every such ledger, so that none is taken for an empty one. */
  EarlierFormats NONE =
      raft -> {
        throw new HindsightException(ErrorCode.UNSUPPORTED, raft + " has an earlier format");
      };

  /** The image of the log in a folder, or none if it never had a layout. It changes no file. */
  Optional<List<byte[]>> read(Path raft) throws IOException;
}

package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.cli.client.ChangesAnswer;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The change stream of a running cluster.
 *
 * @param store the only one, or null for all
 */
record ClusterSource(GatewayClient client, @Nullable String store) implements Source {
  @Override
  public long read(long after, long through, Visitor visitor) throws IOException {
    Selection selection = new Selection(after, through, visitor);
    if (after < through) {
      try (ChangesAnswer stream =
          new ChangesAnswer(
              client,
              "since",
              after,
              "until",
              through,
              "store",
              store,
              "all-stores",
              store == null)) {
        for (ChangeLine line = stream.nextLine(); line != null; line = stream.nextLine()) {
          selection.take(line);
        }
      }
    }
    return selection.wanted();
  }

  @Override
  public SavedVersion whole(long version) {
    throw new HindsightException(
        ErrorCode.VERSION_GONE, "only a backup has all of version " + version);
  }
}

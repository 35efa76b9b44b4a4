package dev.hindsight.replica.folder;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.writer.protocol.WritePart;
import java.util.ArrayList;
import java.util.List;

/**
 * A peer's answer to a pull.
 *
 * @param applied how far the peer is. If that is past the version asked for and there are no
 *     commits, it has forgotten them
 * @param mirror whether it may have applied commits that their store does not hold
 */
public record PullResponse(
    long applied, boolean mirror, List<Commit> commits, List<LogEntry.Staged> staged) {
  /** An answer stops growing once its commits, or its staged batches, weigh this much. */
  public static final int FULL_BYTES = 1 << 20;

  public byte[] encode() {
    Encoder out =
        new Encoder().number(applied).bool(mirror).list(commits, (to, commit) -> commit.encode(to));
    for (LogEntry.Staged entry : staged) {
      entry.id().encode(out);
      entry.batch().encode(out);
    }
    return out.toBytes();
  }

  public static PullResponse decode(byte[] reply) {
    Decoder in = new Decoder(reply);
    PullResponse pullResponse =
        new PullResponse(in.number(), in.bool(), in.list(Commit::decode), new ArrayList<>());
    while (in.hasMore()) {
      pullResponse.staged.add(new LogEntry.Staged(WriteId.decode(in), WritePart.decode(in)));
    }
    return pullResponse;
  }
}

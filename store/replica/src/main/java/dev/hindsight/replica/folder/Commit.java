package dev.hindsight.replica.folder;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.WritePart;
import java.util.List;

/** A committed batch and its place in its shard's order. */
public record Commit(Link link, WritePart batch) {
  void encode(Encoder out) {
    ReplicaRequest.encodeLink(out, link);
    batch.encode(out);
  }

  /** The commits in a replica's answer to a pull. */
  public static List<Commit> pulled(byte[] reply) {
    return PullResponse.decode(reply).commits();
  }

  static Commit decode(Decoder in) {
    return new Commit(ReplicaRequest.decodeLink(in), WritePart.decode(in));
  }
}

package dev.hindsight.replica;

import dev.hindsight.commit.protocol.Batch;
import dev.hindsight.commit.protocol.ReplicaRequest;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ShardCommits.Link;

/** A committed batch and its place in its shard's order. */
record Commit(Link link, Batch batch) {
  void encode(Encoder out) {
    ReplicaRequest.encodeLink(out, link);
    batch.encode(out);
  }

  static Commit decode(Decoder in) {
    return new Commit(ReplicaRequest.decodeLink(in), Batch.decode(in));
  }
}

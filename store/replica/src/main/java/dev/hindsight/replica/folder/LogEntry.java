package dev.hindsight.replica.folder;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.WritePart;
import java.util.Map;

/** A record of the staging log: a tag and the fields in order. */
public sealed interface LogEntry {
  record Staged(WriteId id, WritePart batch) implements LogEntry {}

  /** It repeats the batch, so that a shard's history reads in one pass. */
  record Applied(Commit commit) implements LogEntry {}

  record Dropped(WriteId id) implements LogEntry {}

  /** Plays this entry on the batches that are staged and neither applied nor dropped. */
  public default void updateStaged(Map<WriteId, WritePart> staged) {
    switch (this) {
      case Staged(WriteId id, WritePart batch) -> staged.put(id, batch);
      case Applied(Commit commit) -> staged.remove(commit.link().id());
      case Dropped(WriteId id) -> staged.remove(id);
    }
  }

  /** The tags are stored: never reuse one. */
  default byte[] encode() {
    Encoder out = new Encoder(256);
    switch (this) {
      case Staged(WriteId id, WritePart batch) -> {
        id.encode(out.number(0));
        batch.encode(out);
      }
      case Applied(Commit commit) -> commit.encode(out.number(1));
      case Dropped(WriteId id) -> id.encode(out.number(2));
    }
    return out.toBytes();
  }

  static LogEntry decode(byte[] payload) {
    Decoder in = new Decoder(payload);
    return switch (in.natural()) {
      case 0 -> new Staged(WriteId.decode(in), WritePart.decode(in));
      case 1 -> new Applied(Commit.decode(in));
      case 2 -> new Dropped(WriteId.decode(in));
      // Earlier releases wrote these. What some have after the batch is of no more use.
      case 3, 5, 7 -> new Staged(WriteId.decode(in), WritePart.decodeAfterKey(in));
      case 4, 6, 8 ->
          new Applied(new Commit(ReplicaRequest.decodeLink(in), WritePart.decodeAfterKey(in)));
      default -> throw Decoder.malformed("unknown kind of log record");
    };
  }
}

package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * One write's part for one shard.
 *
 * @param change an encoded {@code storage.ShardChange}, which stays encoded until it is applied. A
 *     {@link BulkMark} follows it
 * @param subtracted segments whose quads are deleted
 * @param added segments whose quads are inserted
 */
public record WritePart(byte[] change, List<SegmentFile> subtracted, List<SegmentFile> added) {
  private static final int OVERHEAD_BYTES = 160;
  private static final int FILE_BYTES = 48;

  public boolean hasFiles() {
    return !subtracted.isEmpty() || !added.isEmpty();
  }

  public List<SegmentFile> files() {
    return hasFiles() ? Stream.concat(subtracted.stream(), added.stream()).toList() : List.of();
  }

  /** About how much memory it takes to hold this. */
  public int weight() {
    return OVERHEAD_BYTES + change.length + FILE_BYTES * (subtracted.size() + added.size());
  }

  public void encode(Encoder out) {
    out.bytes(change);
    out.list(subtracted, (_, file) -> file.encode(out)).list(added, (_, file) -> file.encode(out));
  }

  public static WritePart decode(Decoder in) {
    return new WritePart(in.bytes(), in.list(SegmentFile::decode), in.list(SegmentFile::decode));
  }

  /** Reads one that follows an idempotency key, as earlier releases stored it. */
  public static WritePart decodeAfterKey(Decoder in) {
    in.string();
    return decode(in);
  }
}

package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Hold;
import java.util.List;
import java.util.stream.Stream;

/**
 * One write's part for one shard.
 *
 * @param change an encoded {@code storage.ShardChange}, which stays encoded until it is applied.
 *     One more byte after it marks a bulk write, before which the replica keeps its state
 * @param subtracted segments whose quads are deleted
 * @param added segments whose quads are inserted
 * @param idempotencyKey the write's, or the empty string; kept for a ledger that has to be rebuilt
 * @param siblings of a write that was not staged, its other shards' {@link ShardBatch batches}.
 *     They let a rebuilt ledger make it whole
 * @param stores the mask of the write's stores if it has several, or else 0: see {@link Hold}
 */
public record WritePart(
    byte[] change,
    List<SegmentFile> subtracted,
    List<SegmentFile> added,
    String idempotencyKey,
    byte[] siblings,
    long stores) {

  private static final int OVERHEAD_BYTES = 160;
  private static final int FILE_BYTES = 48;

  private static final byte[] NO_SIBLINGS = {};

  public WritePart(
      byte[] change, List<SegmentFile> subtracted, List<SegmentFile> added, String idempotencyKey) {
    this(change, subtracted, added, idempotencyKey, NO_SIBLINGS, 0);
  }

  public WritePart withSiblings(byte[] batches) {
    return new WritePart(change, subtracted, added, idempotencyKey, batches, stores);
  }

  public WritePart sharedBy(long mask) {
    return new WritePart(change, subtracted, added, idempotencyKey, siblings, mask);
  }

  public boolean hasFiles() {
    return !subtracted.isEmpty() || !added.isEmpty();
  }

  public List<SegmentFile> files() {
    return hasFiles() ? Stream.concat(subtracted.stream(), added.stream()).toList() : List.of();
  }

  /** About how much memory it takes to hold this. */
  public int weight() {
    return OVERHEAD_BYTES
        + change.length
        + siblings.length
        + idempotencyKey.length()
        + FILE_BYTES * (subtracted.size() + added.size());
  }

  public void encode(Encoder out) {
    encodeAlone(out);
    out.bytes(siblings).bool(stores != 0);
    if (stores != 0) {
      out.fixed(stores);
    }
  }

  void encodeAlone(Encoder out) {
    out.string(idempotencyKey).bytes(change);
    out.list(subtracted, (_, file) -> file.encode(out)).list(added, (_, file) -> file.encode(out));
  }

  public static WritePart decode(Decoder in) {
    WritePart part = decodeUnshared(in);
    return in.bool() ? part.sharedBy(in.fixed()) : part;
  }

  /** Reads one that names no stores, as logs of format 3 have it. */
  public static WritePart decodeUnshared(Decoder in) {
    return decodeAlone(in).withSiblings(in.bytes());
  }

  /** Reads one with no siblings, as records and logs of format 2 have it. */
  public static WritePart decodeAlone(Decoder in) {
    return decode(in.string(), in);
  }

  /** Reads what follows the key. Logs of format 1 have only that. */
  public static WritePart decode(String idempotencyKey, Decoder in) {
    return new WritePart(
        in.bytes(), in.list(SegmentFile::decode), in.list(SegmentFile::decode), idempotencyKey);
  }
}

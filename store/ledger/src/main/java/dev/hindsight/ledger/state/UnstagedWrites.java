package dev.hindsight.ledger.state;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The data of committed writes that were never staged. Each of a write's shards may fetch it from
 * here, until a majority of that shard has reported applying it.
 */
public final class UnstagedWrites {
  /** So dead stores take a bounded room, and one of them leaves most of it to the others. */
  static final long MOST_BYTES_PER_SHARD = 8 << 20;

  private static final long MOST_BYTES = 8 * MOST_BYTES_PER_SHARD;
  private static final long OVERHEAD_BYTES = 128;
  private static final int BYTES_PER_REPLY = 1 << 20;

  /** {@code shardEpoch} tells which voters the shard had at the commit. */
  private record Write(WriteId id, long shardEpoch, byte[] carried) {
    long weight() {
      return OVERHEAD_BYTES + carried.length;
    }
  }

  private static final class OfShard {
    final TreeMap<Long, Write> byVersion = new TreeMap<>();
    long bytes;
  }

  private final Map<Integer, OfShard> shards = new TreeMap<>();
  private long bytes;

  private OfShard of(int shard) {
    return shards.computeIfAbsent(shard, _ -> new OfShard());
  }

  boolean hasRoom(int shard) {
    return bytes < MOST_BYTES && of(shard).bytes < MOST_BYTES_PER_SHARD;
  }

  void add(Shard shard, long version, CommitRecord record) {
    add(shard.id(), version, new Write(record.id(), shard.epoch(), record.carried()));
  }

  private void add(int shard, long version, Write write) {
    OfShard held = of(shard);
    held.byVersion.put(version, write);
    held.bytes += write.weight();
    bytes += write.weight();
  }

  /** Forgets a shard's writes up to a version. */
  void release(int shard, long version) {
    OfShard held = of(shard);
    Map<Long, Write> passed = held.byVersion.headMap(version, true);
    long weight = passed.values().stream().mapToLong(Write::weight).sum();
    passed.clear();
    held.bytes -= weight;
    bytes -= weight;
  }

  /** Whether this commit is kept here, and was made under the shard's present voters. */
  boolean awaitsVoters(Shard shard, long version) {
    Write write = of(shard.id()).byVersion.get(version);
    return write != null && write.shardEpoch == shard.epoch();
  }

  /** The data of a shard's first writes after a version. It changes nothing. */
  Map<WriteId, byte[]> after(int shard, long version) {

    Map<WriteId, byte[]> found = new HashMap<>();
    long weight = 0;
    for (Write write :
        shards.getOrDefault(shard, new OfShard()).byVersion.tailMap(version, false).values()) {
      if (weight >= BYTES_PER_REPLY) {
        break;
      }
      found.put(write.id, write.carried);
      weight += write.weight();
    }
    return found;
  }

  void encode(Encoder out) {
    out.number(shards.values().stream().mapToInt(held -> held.byVersion.size()).sum());
    shards.forEach(
        (shard, held) ->
            held.byVersion.forEach(
                (version, write) -> {
                  write.id.encode(out.number(shard).number(version));
                  out.number(write.shardEpoch).bytes(write.carried);
                }));
  }

  public static UnstagedWrites decode(Decoder in) {
    UnstagedWrites writes = new UnstagedWrites();
    for (int left = in.count(); left > 0; left--) {
      writes.add(in.natural(), in.number(), new Write(WriteId.decode(in), in.number(), in.bytes()));
    }
    return writes;
  }
}

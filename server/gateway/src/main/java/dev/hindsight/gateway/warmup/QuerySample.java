package dev.hindsight.gateway.warmup;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A bounded sample of queries, in which each new one takes the place of a random other. */
final class QuerySample {
  static final int MOST_QUERIES = 4096;
  static final int MOST_QUERY_BYTES = 8 << 10;
  static final Duration KEPT = Duration.ofDays(7);
  private static final int MOST_BYTES = 4 << 20;

  /**
   * @param named the mask of the stores whose terms it may hold: those that it could read
   */
  private record Entry(byte[] query, long named, long second) {}

  private final List<Entry> entries = new ArrayList<>();
  private long bytes;

  /** Leaves out a query that is too long. */
  synchronized void add(SampledQuery query, long namedStores, Instant now) {
    Encoder out = new Encoder();
    query.encode(out);
    add(new Entry(out.toBytes(), namedStores, now.getEpochSecond()));
  }

  private void add(Entry entry) {
    if (entry.query.length > MOST_QUERY_BYTES) {
      return;
    }
    bytes += entry.query.length;
    while (entries.size() >= MOST_QUERIES || bytes > MOST_BYTES) {
      int place = ThreadLocalRandom.current().nextInt(entries.size());
      bytes -= entries.set(place, entries.getLast()).query.length;
      entries.removeLast();
    }
    entries.add(entry);
  }

  /** Drops the old queries, and those that could read other stores. Says whether there were any. */
  synchronized boolean keepOnly(long allowedStores, Instant now) {
    long oldest = now.minus(KEPT).getEpochSecond();
    boolean dropped =
        entries.removeIf(entry -> (entry.named & ~allowedStores) != 0 || entry.second < oldest);
    if (dropped) {
      bytes = entries.stream().mapToLong(entry -> entry.query.length).sum();
    }
    return dropped;
  }

  List<SampledQuery> queries() {
    return copy().stream().map(entry -> SampledQuery.decode(new Decoder(entry.query))).toList();
  }

  private synchronized List<Entry> copy() {
    return List.copyOf(entries);
  }

  void encode(Encoder out) {
    out.list(copy(), (_, entry) -> out.bytes(entry.query).signed(entry.named).signed(entry.second));
  }

  /** Adds the queries of an encoded sample. */
  void addAll(Decoder in) {
    List<Entry> more = in.list(_ -> new Entry(in.bytes(), in.signed(), in.signed()));
    synchronized (this) {
      more.forEach(this::add);
    }
  }
}

package dev.hindsight.catalog;

import dev.hindsight.catalog.CommitRecord.GraphHome;
import dev.hindsight.catalog.StoreOperation.Adopt;
import dev.hindsight.catalog.StoreOperation.Announce;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The new graphs of running loads, where they are too many for one record. They get their homes
 * only when their load commits. Until then they bind nobody, and give way if room is short.
 * Immutable.
 */
final class Announcements {
  static final Announcements NONE = new Announcements(List.of());

  private record Batch(Announce names, long bytes) {
    Batch(Announce names) {
      this(names, names.nameBytes());
    }

    boolean isOf(int store, long load) {
      return names.store() == store && names.load() == load;
    }
  }

  /** The oldest first. */
  private final List<Batch> batches;

  private Announcements(List<Batch> batches) {
    this.batches = batches;
  }

  Announcements with(Announce more) {
    return new Announcements(Stream.concat(batches.stream(), Stream.of(new Batch(more))).toList());
  }

  Announcements without(int store, long load) {
    return new Announcements(batches.stream().filter(batch -> !batch.isOf(store, load)).toList());
  }

  /** Those of the newest loads that fit in so many bytes. */
  Announcements within(long room) {
    if (batches.isEmpty() || batches.stream().mapToLong(Batch::bytes).sum() <= room) {
      return this;
    }
    Announce oldest = batches.getFirst().names;
    return without(oldest.store(), oldest.load()).within(room);
  }

  /** It has fewer than were asked for if some have given way. */
  Stream<GraphHome> takenBy(Adopt adopt) {
    return batches.stream()
        .filter(batch -> batch.isOf(adopt.store(), adopt.load()))
        .flatMap(batch -> batch.names.graphs().stream())
        .limit(adopt.graphs())
        .map(graph -> new GraphHome(graph, adopt.store()));
  }

  void encode(Encoder out) {
    out.list(batches, (_, batch) -> StoreOperation.encode(out, batch.names));
  }

  static Announcements decode(Decoder in) {
    return new Announcements(
        in.list(
            _ -> {
              if (StoreOperation.decode(in) instanceof Announce names) {
                return new Batch(names);
              }
              throw Decoder.malformed("an announcement of graphs was expected");
            }));
  }
}

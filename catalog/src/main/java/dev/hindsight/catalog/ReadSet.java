package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a conditional update read, whichever stores it asked or skipped.
 *
 * @param version the snapshot that it read
 */
public record ReadSet(long version, List<Entry> entries) {
  /** Stands for every term. A term that really has this hash only widens its entry. */
  public static final long ANY = 0;

  /**
   * A read of which graphs there are, which only a new graph changes. No pattern has its hashes.
   */
  public static final Entry GRAPH_NAMES = new Entry(1, 1, 1);

  /** The triples that match three {@code Term.hash} values, each of which may be {@link #ANY}. */
  public record Entry(long predicate, long subject, long object) {
    /** Null stands for any term. */
    public static Entry of(
        @Nullable Term subject, @Nullable Term predicate, @Nullable Term object) {
      return new Entry(hash(predicate), hash(subject), hash(object));
    }

    private static long hash(@Nullable Term term) {
      return term == null ? ANY : term.hash();
    }
  }

  /** A test of whether a write may have changed what was read. Making it costs; keep it. */
  public Predicate<CommitRecord> overlap() {
    Set<Entry> exact = new HashSet<>(entries);
    Set<Long> predicates = entries.stream().map(Entry::predicate).collect(Collectors.toSet());
    return record -> {
      for (CommitRecord.Effect effect : record.effects()) {
        long predicate = effect.predicate().hash();
        if ((predicates.contains(predicate) && overlaps(exact, predicate, effect))
            || (predicates.contains(ANY) && overlaps(exact, ANY, effect))) {
          return true;
        }
      }
      return record.wholeStores() != 0 && !entries.isEmpty();
    };
  }

  private static boolean overlaps(Set<Entry> entries, long predicate, CommitRecord.Effect effect) {
    List<CommitRecord.Key> keys = effect.keys();
    return keys == null
        || entries.contains(new Entry(predicate, ANY, ANY))
        || keys.stream()
            .anyMatch(
                key ->
                    entries.contains(new Entry(predicate, key.subject(), ANY))
                        || entries.contains(new Entry(predicate, ANY, key.object()))
                        || entries.contains(new Entry(predicate, key.subject(), key.object())));
  }

  public void encode(Encoder out) {
    out.number(version)
        .list(
            entries,
            (_, entry) -> out.fixed(entry.predicate).fixed(entry.subject).fixed(entry.object));
  }

  public static ReadSet decode(Decoder in) {
    return new ReadSet(in.number(), in.list(_ -> new Entry(in.fixed(), in.fixed(), in.fixed())));
  }
}

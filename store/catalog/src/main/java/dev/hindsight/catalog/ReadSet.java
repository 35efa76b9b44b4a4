package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a conditional update read, whichever stores it asked or skipped.
 *
 * @param version the snapshot that it read
 * @param stores the mask of the stores in which it may have found something
 */
public record ReadSet(long version, List<Entry> entries, long stores) {
  public static final long ALL_STORES = -1;

  /** Stands for every term. A term that really has this hash only widens its entry. */
  public static final long ANY = 0;

  /**
   * A read of which graphs there are, which only a new graph changes. No pattern has its hashes.
   */
  public static final Entry GRAPH_NAMES = new Entry(1, 1, 1, ANY);

  /** A read of a subject that no quad has, which only a write that lists no keys changes. */
  public static final Entry UNLISTED_KEYS = new Entry(ANY, 1, ANY, ANY);

  /** No predicate has these hashes. They mark the entries that say something of a store. */
  private static final long HOME = 2;

  private static final long NAMES = 3;

  /** Nor has one this. It marks the entries that bound a graph's growth. */
  private static final long GROWTH = 4;

  /** A read of all quads that holds until so many have been inserted. It needs {@link Entry#in}. */
  public static Entry ofGrowthUnder(long quads) {
    return new Entry(GROWTH, quads, ANY, ANY);
  }

  /** The least of its {@linkplain #ofGrowthUnder bounds on growth}, if it has any. */
  public OptionalLong leastGrowth() {
    return entries.stream().filter(Entry::isGrowth).mapToLong(Entry::subject).min();
  }

  /** The same with only its marks and its other reads. */
  public ReadSet withoutGrowth() {
    return new ReadSet(
        version, entries.stream().filter(entry -> !entry.isGrowth()).toList(), stores);
  }

  /** The same as if no graph might grow. */
  public ReadSet strict() {
    return new ReadSet(
        version,
        entries.stream()
            .map(entry -> entry.isGrowth() ? new Entry(ANY, ANY, ANY, entry.graph) : entry)
            .toList(),
        stores);
  }

  /** Goes with every read of one graph: the store that it lived in, or {@link GraphHomes#NONE}. */
  public static Entry ofGraphIn(int home) {
    return new Entry(HOME, ANY, ANY, home);
  }

  /** Like {@link #GRAPH_NAMES}, for one store's. */
  public static Entry graphNamesOf(int store) {
    return new Entry(NAMES, ANY, ANY, store);
  }

  /** Each that {@link #ofGraphIn} was given. */
  public int[] homes() {
    return marked(HOME);
  }

  /** Each that {@link #graphNamesOf} was given. */
  public int[] listedStores() {
    return marked(NAMES);
  }

  /** The mask of the stores whose writes could change it. */
  public long reach() {
    if (entries.stream().anyMatch(entry -> !entry.isMark() && entry.graph == ANY)) {
      return ALL_STORES;
    }
    return IntStream.concat(IntStream.of(homes()), IntStream.of(listedStores()))
        .mapToLong(store -> store == GraphHomes.NONE ? ALL_STORES : 1L << store)
        .reduce((some, more) -> some | more)
        .orElse(ALL_STORES);
  }

  private int[] marked(long mark) {
    return entries.stream()
        .filter(entry -> entry.predicate == mark)
        .mapToInt(entry -> (int) entry.graph)
        .toArray();
  }

  public ReadSet(long version, List<Entry> entries) {
    this(version, entries, ALL_STORES);
  }

  /** The quads that match four {@code Term.hash} values, each of which may be {@link #ANY}. */
  public record Entry(long predicate, long subject, long object, long graph) {
    /** Null stands for any term. */
    public static Entry of(
        @Nullable Term subject, @Nullable Term predicate, @Nullable Term object) {
      return new Entry(hash(predicate), hash(subject), hash(object), ANY);
    }

    /** Whether it only says something of a store. */
    public boolean isMark() {
      return predicate == HOME || predicate == NAMES;
    }

    private boolean isGrowth() {
      return predicate == GROWTH;
    }

    /** The same in one graph, or in any for null. */
    public Entry in(@Nullable Term name) {
      return new Entry(predicate, subject, object, hash(name));
    }

    /** The same for any subject and object. */
    public Entry widened() {
      return new Entry(predicate, ANY, ANY, graph);
    }

    private static long hash(@Nullable Term term) {
      return term == null ? ANY : term.hash();
    }
  }

  /** A test of whether a write may have changed what was read. Making it costs; keep it. */
  public Predicate<CommitRecord> overlap() {
    Set<Entry> exact = new HashSet<>(strict().entries);
    Set<Entry> wide = exact.stream().map(Entry::widened).collect(Collectors.toSet());
    Set<Long> graphs =
        entries.stream()
            .filter(entry -> !entry.isMark())
            .map(Entry::graph)
            .collect(Collectors.toSet());
    return record ->
        record.isVague()
            ? !entries.isEmpty()
            : LongStream.concat(
                    LongStream.of(ANY),
                    record.graphs().stream().mapToLong(home -> home.graph().hash()))
                .filter(graphs::contains)
                .anyMatch(
                    graph ->
                        (record.wholeStores() & stores) != 0
                            || record.effects().stream()
                                // Nothing that was read can be deleted from a store where nothing
                                // was found.
                                .filter(
                                    effect ->
                                        effect.inserts() || (stores >>> effect.store() & 1) != 0)
                                .anyMatch(
                                    effect ->
                                        LongStream.of(effect.predicate().hash(), ANY)
                                            .mapToObj(
                                                predicate -> new Entry(predicate, ANY, ANY, graph))
                                            .anyMatch(
                                                whole ->
                                                    wide.contains(whole)
                                                        && overlaps(exact, whole, effect))));
  }

  private static boolean overlaps(Set<Entry> entries, Entry whole, CommitRecord.Effect effect) {
    List<CommitRecord.Key> keys = effect.keys();
    return keys == null
        || entries.contains(whole)
        || keys.stream()
            .anyMatch(
                key ->
                    entries.contains(new Entry(whole.predicate, key.subject(), ANY, whole.graph))
                        || entries.contains(
                            new Entry(whole.predicate, ANY, key.object(), whole.graph))
                        || entries.contains(
                            new Entry(whole.predicate, key.subject(), key.object(), whole.graph)));
  }

  public void encode(Encoder out) {
    out.number(version)
        .fixed(stores)
        .list(
            entries,
            (_, entry) ->
                out.fixed(entry.predicate)
                    .fixed(entry.subject)
                    .fixed(entry.object)
                    .fixed(entry.graph));
  }

  public static ReadSet decode(Decoder in) {
    long version = in.number();
    long stores = in.fixed();
    return new ReadSet(
        version, in.list(_ -> new Entry(in.fixed(), in.fixed(), in.fixed(), in.fixed())), stores);
  }

  /** Reads the first stored form, which names no graph and no store. */
  public static ReadSet decodeFirstForm(Decoder in) {
    return new ReadSet(
        in.number(), in.list(_ -> new Entry(in.fixed(), in.fixed(), in.fixed(), ANY)));
  }
}

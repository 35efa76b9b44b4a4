package dev.hindsight.catalog;

import static dev.hindsight.core.Region.ANY;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What a conditional update read, whichever stores it asked or skipped.
 *
 * @param version the snapshot that it read
 * @param stores the mask of the stores in which it may have found something
 * @param visible the mask of the stores that its caller may read. Writes to others never change it
 * @param settings those on which its caller's rights rest
 */
public record ReadSet(
    long version, List<Region> entries, long stores, long visible, List<Setting> settings) {
  /** A setting's key, and a hash of the value that it had. */
  public record Setting(String key, long value) {
    public static Setting in(Catalog catalog, String key) {
      return new Setting(key, Term.string(catalog.settings().getOrDefault(key, "")).hash());
    }

    void encode(Encoder out) {
      out.string(key).fixed(value);
    }

    static Setting decode(Decoder in) {
      return new Setting(in.string(), in.fixed());
    }

    boolean holdsIn(Catalog catalog) {
      return equals(in(catalog, key));
    }
  }

  public static final long ALL_STORES = -1;

  /**
   * A read of which graphs there are, which only a new graph changes. No pattern has its hashes.
   */
  public static final Region GRAPH_NAMES = new Region(1, 1, 1, ANY);

  /** No predicate has these hashes. They mark the entries that say something of a store. */
  private static final long HOME = 2;

  private static final long NAMES = 3;

  /** Nor has one this. It marks the entries that bound a graph's growth. */
  private static final long GROWTH = 4;

  /**
   * A read of all quads that holds until so many have been inserted. It needs {@link Region#in}.
   */
  public static Region ofGrowthUnder(long quads) {
    return new Region(GROWTH, quads, ANY, ANY);
  }

  /** The least of its {@linkplain #ofGrowthUnder bounds on growth}, if it has any. */
  public OptionalLong leastGrowth() {
    return entries.stream().filter(ReadSet::isGrowth).mapToLong(Region::subject).min();
  }

  /** The same with only its marks and its other reads. */
  public ReadSet withoutGrowth() {
    return with(entries.stream().filter(entry -> !isGrowth(entry)).toList());
  }

  /** The same as if no graph might grow. */
  public ReadSet strict() {
    return with(
        entries.stream()
            .map(entry -> isGrowth(entry) ? new Region(ANY, ANY, ANY, entry.graph()) : entry)
            .toList());
  }

  public ReadSet with(List<Region> others) {
    return new ReadSet(version, others, stores, visible, settings);
  }

  /** The same for a caller. Only a cluster at the second level takes the result. */
  public ReadSet under(long readable, List<Setting> grounds) {
    return new ReadSet(version, entries, stores, readable, grounds);
  }

  /** Whether it says something that {@link #encode} leaves to {@link #encodeAccess}. */
  public boolean hasAccess() {
    return visible != ALL_STORES || !settings.isEmpty();
  }

  public boolean settingsHoldIn(Catalog catalog) {
    return settings.stream().allMatch(read -> read.holdsIn(catalog));
  }

  /** Goes with every read of one graph: the store that it lived in, or {@link GraphHomes#NONE}. */
  public static Region ofGraphIn(int home) {
    return new Region(HOME, ANY, ANY, home);
  }

  /** Like {@link #GRAPH_NAMES}, for one store's. */
  public static Region graphNamesOf(int store) {
    return new Region(NAMES, ANY, ANY, store);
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
    if (entries.stream().anyMatch(entry -> !isMark(entry) && entry.graph() == ANY)) {
      return visible;
    }
    return visible
        & IntStream.concat(IntStream.of(homes()), IntStream.of(listedStores()))
            .mapToLong(store -> store == GraphHomes.NONE ? ALL_STORES : 1L << store)
            .reduce((some, more) -> some | more)
            .orElse(ALL_STORES);
  }

  /** Whether an entry only says something of a store. */
  public static boolean isMark(Region entry) {
    return entry.predicate() == HOME || entry.predicate() == NAMES;
  }

  private static boolean isGrowth(Region entry) {
    return entry.predicate() == GROWTH;
  }

  private int[] marked(long mark) {
    return entries.stream()
        .filter(entry -> entry.predicate() == mark)
        .mapToInt(entry -> (int) entry.graph())
        .toArray();
  }

  public ReadSet(long version, List<Region> entries) {
    this(version, entries, ALL_STORES);
  }

  public ReadSet(long version, List<Region> entries, long stores) {
    this(version, entries, stores, ALL_STORES, List.of());
  }

  /** A test of whether a write may have changed what was read. Making it costs; keep it. */
  public Predicate<CommitRecord> overlap() {
    Set<Region> exact = new HashSet<>(strict().entries);
    Set<Region> wide = exact.stream().map(Region::widened).collect(Collectors.toSet());
    wide.forEach(whole -> exact.add(whole.unlisted()));
    Set<Long> graphs =
        entries.stream()
            .filter(entry -> !isMark(entry))
            .map(Region::graph)
            .collect(Collectors.toSet());
    return record ->
        record.isVague()
            ? !entries.isEmpty() && record.changesAny(visible)
            : LongStream.concat(
                    LongStream.of(ANY),
                    record.graphs().stream().mapToLong(home -> Digests.hashOf(home.graph())))
                .filter(graphs::contains)
                .anyMatch(
                    graph ->
                        (record.wholeStores() & stores & visible) != 0
                            || record.effects().stream()
                                .filter(effect -> effect.isIn(visible))
                                // Nothing that was read can be deleted from a store where nothing
                                // was found.
                                .filter(effect -> effect.inserts() || effect.isIn(stores))
                                .anyMatch(
                                    effect ->
                                        LongStream.of(Digests.hashOf(effect.predicate()), ANY)
                                            .mapToObj(
                                                predicate -> new Region(predicate, ANY, ANY, graph))
                                            .anyMatch(
                                                whole ->
                                                    wide.contains(whole)
                                                        && effect.touchesAny(
                                                            whole, exact::contains))));
  }

  public void encodeAccess(Encoder out) {
    out.fixed(visible).list(settings, (_, setting) -> setting.encode(out));
  }

  /** The same with what {@link #encodeAccess} wrote. */
  public ReadSet decodeAccess(Decoder in) {
    return under(in.fixed(), in.list(Setting::decode));
  }

  public void encode(Encoder out) {
    out.number(version)
        .fixed(stores)
        .list(
            entries,
            (_, entry) ->
                out.fixed(entry.predicate())
                    .fixed(entry.subject())
                    .fixed(entry.object())
                    .fixed(entry.graph()));
  }

  public static ReadSet decode(Decoder in) {
    long version = in.number();
    long stores = in.fixed();
    return new ReadSet(
        version, in.list(_ -> new Region(in.fixed(), in.fixed(), in.fixed(), in.fixed())), stores);
  }

  /** Reads the first stored form, which names no graph and no store. */
  public static ReadSet decodeFirstForm(Decoder in) {
    return new ReadSet(
        in.number(), in.list(_ -> new Region(in.fixed(), in.fixed(), in.fixed(), ANY)));
  }
}

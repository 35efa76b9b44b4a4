package dev.hindsight.catalog;

import dev.hindsight.catalog.CommitRecord.GraphHome;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * The home store of each graph. Immutable.
 *
 * <p>Graphs are listed by name until the list is full. Then a store claims the prefixes that many
 * of its names share, and is the home of every graph under them that is not listed, written or not.
 * A claim moves no graph: a name that had no home had no quad. So a graph's home changes only when
 * its store is emptied as a whole, which gives up the store's claims.
 *
 * <p>A graph may be listed by one of its {@link Digests} in place of its name.
 */
public final class GraphHomes {
  public static final int NONE = -1;
  public static final int MAX_LISTED = 250_000;
  public static final int MAX_PREFIXES = 1024;
  public static final GraphHomes EMPTY =
      new GraphHomes(HashTreePMap.empty(), new TreeMap<>(), 0, 0);

  /** A store's own graph is always listed, and a name that looks like one has no other home. */
  private static final GraphPrefix RESERVED = GraphPrefix.parse(Store.GRAPH_PREFIX);

  public record Claim(GraphPrefix prefix, int store) implements StoreOperation {
    /** Whether a name or a digest that is listed for another store may lie under the prefix. */
    public boolean mayContest(Term listed, int home) {
      return home != store && (Digests.isDigest(listed) || prefix.covers(listed));
    }
  }

  private final PMap<Term, Integer> listed;

  /** By the start of the prefix. No two overlap. */
  private final NavigableMap<Term, Claim> claims;

  private final long listedBytes;
  private final long concealed;

  private GraphHomes(
      PMap<Term, Integer> listed,
      NavigableMap<Term, Claim> claims,
      long listedBytes,
      long concealed) {
    this.concealed = concealed;
    this.listed = listed;
    this.claims = claims;
    this.listedBytes = listedBytes;
  }

  /** Whether a name is that of a store's own graph, which exists even while it is empty. */
  public static boolean isOwn(Term graph) {
    return RESERVED.covers(graph);
  }

  /** A store's id, or {@link #NONE}. */
  public int home(Term graph) {
    Integer store = listedHome(graph);
    if (store != null) {
      return store;
    }
    Claim claim = claimOn(graph);
    return claim == null ? NONE : claim.store;
  }

  /** The home of a graph that is listed, by its name or its digest. */
  public @Nullable Integer listedHome(Term graph) {
    Integer store = listed.get(graph);
    return store != null || concealed == 0 ? store : listed.get(Digests.fullOf(graph));
  }

  /** The mask of the stores that may have graphs which are listed by digests. */
  public long concealed() {
    return concealed;
  }

  /** The claim that gives a graph its home, if one does. */
  public @Nullable Claim claimOn(Term graph) {
    Map.Entry<Term, Claim> nearest = claims.floorEntry(graph);
    return nearest != null
            && nearest.getValue().prefix.covers(graph)
            && !RESERVED.covers(graph)
            && !Digests.isDigest(graph)
            && listedHome(graph) == null
        ? nearest.getValue()
        : null;
  }

  public Map<Term, Integer> listed() {
    return listed;
  }

  /** A store's graphs that are older than another store's claim on their names. */
  public List<Term> listedDespiteClaims(int store) {
    GraphHomes bare = new GraphHomes(HashTreePMap.empty(), claims, 0, 0);
    return listed.entrySet().stream()
        .filter(name -> name.getValue() == store && bare.home(name.getKey()) != NONE)
        .map(Map.Entry::getKey)
        .toList();
  }

  public List<Claim> claims() {
    return List.copyOf(claims.values());
  }

  /** The mask of the stores whose graphs are not all listed by name. */
  public long claimants() {
    long stores = concealed;
    for (Claim claim : claims.values()) {
      stores |= 1L << claim.store;
    }
    return stores;
  }

  /** No less than the listed names take when encoded. */
  public long bytes() {
    return listedBytes;
  }

  /** Whether a graph may have got a home, or another one, since an earlier state of this. */
  public boolean hasChangedFrom(GraphHomes earlier) {
    return listed != earlier.listed || (claims != earlier.claims && !claims.equals(earlier.claims));
  }

  /** Whether this may have graphs that an earlier one had no name for. A moved name is none. */
  public boolean hasGrownFrom(GraphHomes earlier) {
    return this != earlier
        && (listed.size() > earlier.listed.size() || !claims.equals(earlier.claims));
  }

  /** Whether a prefix overlaps none of another store. */
  public boolean allows(Claim claim) {
    return claims.values().stream()
        .noneMatch(other -> other.store != claim.store && other.prefix.overlaps(claim.prefix));
  }

  /** Fails as {@code CONFLICT} unless the claims could be made. */
  public void requireAllowed(Collection<Claim> more) {
    new GraphHomes(HashTreePMap.empty(), claims, 0, 0).claiming(more);
  }

  /**
   * Claims that would shorten the list, if there are any, for the store with the most names that
   * has some. It takes a while.
   *
   * @param coming names that are about to be listed, with their stores
   */
  public List<Claim> proposals(Map<Term, Integer> coming) {
    Map<Integer, List<Term>> byStore = new HashMap<>();
    Stream.concat(
            listed.entrySet().stream().filter(home -> !RESERVED.covers(home.getKey())),
            coming.entrySet().stream().filter(home -> home(home.getKey()) == NONE))
        .filter(home -> !Digests.isDigest(home.getKey()))
        .forEach(
            home ->
                byStore
                    .computeIfAbsent(home.getValue(), _ -> new ArrayList<>())
                    .add(home.getKey()));
    return byStore.entrySet().stream()
        .sorted(Comparator.comparingInt(names -> -names.getValue().size()))
        .map(
            names ->
                GraphPrefix.common(
                        names.getValue(), prefix -> allows(new Claim(prefix, names.getKey())))
                    .stream()
                    .limit(MAX_PREFIXES - claims.size())
                    .map(prefix -> new Claim(prefix, names.getKey()))
                    .toList())
        .filter(found -> !found.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** With one more name, whatever home it or its digest had. */
  public GraphHomes listing(Term graph, int store) {
    Term digest = concealed == 0 ? graph : Digests.fullOf(graph);
    if (!digest.equals(graph) && listed.containsKey(digest)) {
      return new GraphHomes(
              listed.minus(digest), claims, listedBytes - Catalog.bytes(digest), concealed)
          .listing(graph, store);
    }
    return new GraphHomes(
        listed.plus(graph, store),
        claims,
        listedBytes + (listed.containsKey(graph) ? 0 : Catalog.bytes(graph)),
        concealed | (Digests.isDigest(graph) ? 1L << store : 0));
  }

  /** With one more claim, to which those of other stores give way. */
  public GraphHomes seizing(Claim claim) {
    return releasing(other -> other.store != claim.store && other.prefix.overlaps(claim.prefix))
        .claiming(List.of(claim));
  }

  /** Without some claims. */
  public GraphHomes releasing(Predicate<Claim> released) {
    NavigableMap<Term, Claim> kept = new TreeMap<>(claims);
    kept.values().removeIf(released);
    return new GraphHomes(listed, kept, listedBytes, concealed);
  }

  /** With more claims, and without the names that they make needless. */
  public GraphHomes claiming(Collection<Claim> more) {
    return claiming(more, 0);
  }

  /** The names and claims of some stores give way, where those of any other are a conflict. */
  private GraphHomes claiming(Collection<Claim> more, long yielding) {
    NavigableMap<Term, Claim> next = new TreeMap<>(claims);
    for (Claim claim : more) {
      next.values()
          .removeIf(
              old ->
                  old.store != claim.store
                      && isIn(yielding, old.store)
                      && old.prefix.overlaps(claim.prefix));
      if (!new GraphHomes(listed, next, listedBytes, concealed).allows(claim)) {
        throw conflict("another store holds graphs whose names begin with " + claim.prefix);
      }
      if (next.values().stream().noneMatch(old -> old.prefix.covers(claim.prefix.start()))) {
        next.values().removeIf(old -> claim.prefix.covers(old.prefix.start()));
        next.put(claim.prefix.start(), claim);
      }
    }
    if (next.size() > MAX_PREFIXES) {
      throw conflict("a cluster has at most %,d prefixes of graphs".formatted(MAX_PREFIXES));
    }
    if (next.equals(claims)) {
      return this;
    }
    GraphHomes bare = new GraphHomes(HashTreePMap.empty(), next, 0, 0);
    return bare.listingAll(
        listed,
        (graph, store) -> {
          int claimant = bare.home(graph);
          return claimant == NONE || (claimant != store && !isIn(yielding, store));
        });
  }

  private GraphHomes listingAll(Map<Term, Integer> names, BiPredicate<Term, Integer> wanted) {
    GraphHomes homes = this;
    for (Map.Entry<Term, Integer> name : names.entrySet()) {
      if (wanted.test(name.getKey(), name.getValue())) {
        homes = homes.listing(name.getKey(), name.getValue());
      }
    }
    return homes;
  }

  /** After a record with these graphs. One that contradicts this is thrown. */
  GraphHomes after(CommitRecord record, List<GraphHome> graphs, Layout layout) {
    GraphHomes homes = this;
    long yielding = 0;
    List<Claim> more = new ArrayList<>(0);
    for (StoreOperation operation : record.operations()) {
      switch (operation) {
        case StoreOperation.Empty(int store) ->
            homes = homes.releasing(claim -> claim.store == store);
        case StoreOperation.Survey(int store) -> yielding |= 1L << store;
        case Claim claim -> more.add(claim);
        case StoreOperation.Tidy _,
            StoreOperation.RelyOnHomes _,
            StoreOperation.RelyOnDrop _,
            StoreOperation.Rewind _,
            StoreOperation.Repair _,
            StoreOperation.Announce _,
            StoreOperation.Adopt _,
            StoreOperation.Forget _,
            Standby.Step _ -> {}
      }
    }
    Standby.Step step = concealed == 0 ? null : record.step();
    if (step != null && step.to().awaitsRefill()) {
      // A standby frees its other names by prefixes, which take in no digest.
      homes =
          new GraphHomes(HashTreePMap.empty(), homes.claims, 0, 0)
              .listingAll(
                  homes.listed,
                  (graph, store) -> !Digests.isDigest(graph) || !record.empties(store));
    }
    homes = more.isEmpty() ? homes : homes.claiming(more, yielding);
    for (GraphHome entry : graphs) {
      homes = homes.assigning(entry.graph(), layout.store(entry.store()), layout, yielding);
    }
    return homes;
  }

  /** With the own graph of every store. */
  GraphHomes in(Layout layout) {
    GraphHomes homes = this;
    for (Store store : layout.stores()) {
      homes = homes.assigning(store.graph(), store, layout, 0);
    }
    return homes;
  }

  private GraphHomes assigning(Term graph, Store store, Layout layout, long yielding) {
    int home = home(graph);
    // A short digest is of a graph under its store's prefix.
    if (home == store.id() || Digests.isShort(graph)) {
      return this;
    }
    if (home != NONE && !isIn(yielding, home) && (yielding == 0 || listedHome(graph) != null)) {
      throw conflict(
          "graph %s lives in store %s, not in %s"
              .formatted(graph, layout.store(home).name(), store.name()));
    }
    return listing(graph, store.id());
  }

  private static boolean isIn(long stores, int store) {
    return (stores >>> store & 1) != 0;
  }

  private static HindsightException conflict(String message) {
    return new HindsightException(ErrorCode.CONFLICT, message);
  }

  /** The names and claims of some stores. */
  public GraphHomes only(IntPredicate stores) {
    return of(
        names().stream().filter(home -> stores.test(home.store())).toList(),
        claims().stream().filter(claim -> stores.test(claim.store)).toList());
  }

  /** Those that are listed, in order. */
  List<GraphHome> names() {
    return new TreeMap<>(listed)
        .entrySet().stream().map(home -> new GraphHome(home.getKey(), home.getValue())).toList();
  }

  static GraphHomes of(List<GraphHome> names, List<Claim> claims) {
    GraphHomes homes = EMPTY.claiming(claims);
    for (GraphHome name : names) {
      homes = homes.listing(name.graph(), name.store());
    }
    return homes;
  }

  public void encode(Encoder out) {
    out.list(names(), (_, home) -> out.term(home.graph()).number(home.store()));
    out.list(claims(), (_, claim) -> out.term(claim.prefix.start()).number(claim.store));
  }

  public static GraphHomes decode(Decoder in, int stores) {
    return of(
        in.list(_ -> new GraphHome(in.term(), in.below(stores))),
        in.list(_ -> new Claim(new GraphPrefix(in.term()), in.below(stores))));
  }
}

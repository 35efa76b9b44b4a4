package dev.hindsight.catalog;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;

/**
 * What the catalog knows of the graphs that release 0.2.0 left in a store without a home. If their
 * repair must be put off, the cluster serves all that they cannot concern. Only a name with no
 * home, or with the default store for one, can then still go to a stray.
 */
public final class LegacyStrayGraphs {
  /** Marks a store that keeps its strays, since the catalog has no room for their names. */
  private static final String SEARCHED = "searched/v1/";

  /** By store, a bracket and then what the names of all its strays are known to begin with. */
  private static final String PUT_OFF = "strays/v1/";

  /** The version before the last repair that took graphs from a store. */
  private static final String PARTED = "parted/v1";

  private static final int MOST_PREFIX_CHARACTERS = 200;

  private LegacyStrayGraphs() {}

  /** The stores that await their repair. */
  public static List<Store> suspects(Catalog catalog) {
    return catalog.layout().liveStores().stream().filter(each -> awaits(catalog, each)).toList();
  }

  private static boolean awaits(Catalog catalog, Store store) {
    return catalog.mayHoldStrays(store.id())
        && !catalog.settings().containsKey(SEARCHED + store.id());
  }

  public static Change.Setting givingUp(Store store) {
    return new Change.Setting(SEARCHED + store.id(), "true");
  }

  /**
   * Puts a store's repair off.
   *
   * @param found its strays, or none if it has not been searched
   */
  public static Change.Setting puttingOff(Store store, List<Term> found) {
    String common =
        found.stream().map(Term::text).reduce(LegacyStrayGraphs::commonStart).orElse("");
    return new Change.Setting(PUT_OFF + store.id(), "<" + commonStart(common, common));
  }

  private static String commonStart(String one, String other) {
    int most = Math.min(MOST_PREFIX_CHARACTERS, Math.min(one.length(), other.length()));
    int length = 0;
    while (length < most
        && one.charAt(length) == other.charAt(length)
        && !Character.isSurrogate(one.charAt(length))) {
      length++;
    }
    return one.substring(0, length);
  }

  public static boolean isPutOff(Catalog catalog, Store store) {
    return catalog.settings().containsKey(PUT_OFF + store.id());
  }

  /** The catalog as the repair itself reads it, to which nothing is refused. */
  public static Catalog forRepair(Catalog catalog) {
    return catalog.withOnly(
        catalog.settings().entrySet().stream()
            .filter(setting -> !setting.getKey().startsWith(PUT_OFF))
            .map(setting -> new Change.Setting(setting.getKey(), setting.getValue()))
            .toList());
  }

  /** The mask of the stores that await a repair which was put off. It is quick if there is none. */
  public static long putOff(Catalog catalog) {
    return catalog.hasSettingsUnder(PUT_OFF) ? maskOf(catalog, _ -> true) : 0;
  }

  /** The mask of the stores whose repair was put off, and in which a stray may have a name. */
  public static long mayHold(Catalog catalog, Term graph) {
    if (!catalog.hasSettingsUnder(PUT_OFF) || GraphHomes.isOwn(graph) || catalog.home(graph) > 0) {
      return 0;
    }
    String name = "<" + graph.text();
    return maskOf(
        catalog,
        store ->
            store.id() != catalog.home(graph)
                && name.startsWith(catalog.settings().getOrDefault(PUT_OFF + store.id(), "")));
  }

  private static long maskOf(Catalog catalog, Predicate<Store> wanted) {
    return catalog.layout().liveStores().stream()
        .filter(store -> isPutOff(catalog, store) && awaits(catalog, store) && wanted.test(store))
        .mapToLong(Store::mask)
        .sum();
  }

  /**
   * Refuses a request that needs the strays of some stores, unless there are no such stores.
   *
   * @param known the mask of those that the caller may hear of
   */
  public static void requireNone(Catalog catalog, long stores, long known) {
    if (stores == 0) {
      return;
    }
    int named = Long.numberOfTrailingZeros(stores & known);
    String store =
        named == Long.SIZE ? "another store" : "store " + catalog.layout().store(named).name();
    throw new HindsightException(
        ErrorCode.NOT_READY,
        "the request may need graphs that lost their home in %s before the upgrade; their repair waits while that store is down, or any is waived"
            .formatted(store));
  }

  /** The name for a store's triples of a graph whose own name is another store's. */
  public static Term recovered(Store store, Term graph) {
    return Term.iri(
        "urn:recovered:"
            + store.name()
            + ":"
            + URLEncoder.encode(graph.text(), StandardCharsets.UTF_8));
  }

  /** Notes that a repair is about to take graphs from some stores. */
  public static Change.Setting partingAfter(long version) {
    return new Change.Setting(PARTED, Long.toString(version));
  }

  /**
   * Whether the repair has parted a store from a graph that it had at a version. A store also loses
   * names to an operator who takes them, and by giving up its prefixes.
   */
  public static Predicate<Term> takenSince(Catalog catalog, int store, long version) {
    List<GraphHomes.Claim> released = catalog.releasedAfter(store, version);
    boolean mayHaveLost =
        catalog.emptiedVersion(store) > version
            && Long.parseLong(catalog.settings().getOrDefault(PARTED, "-1")) >= version;
    return graph ->
        mayHaveLost
            && catalog.home(graph) != store
            && catalog.home(graph) != GraphHomes.NONE
            && released.stream().noneMatch(claim -> claim.prefix().covers(graph));
  }
}

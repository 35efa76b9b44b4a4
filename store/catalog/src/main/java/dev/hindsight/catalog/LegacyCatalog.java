package dev.hindsight.catalog;

import dev.hindsight.catalog.CommitRecord.GraphHome;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * Reads the catalogs and records of ledger formats 1 to 6. Those listed operations among graphs, as
 * literals, and kept much else among the settings.
 */
public final class LegacyCatalog {
  private static final String ORIGIN = "history/v1";
  private static final String EMPTIED = "emptied/v1/";
  private static final String TIDY = "tidy/v1/";
  private static final String RELEASED = "released/v1/";
  private static final String MIRROR = "mirror/v1/";

  private LegacyCatalog() {}

  public static Term literalFor(StoreOperation operation) {
    return switch (operation) {
      case StoreOperation.Empty _ -> Term.TRUE;
      case StoreOperation.Survey _ -> Term.FALSE;
      case StoreOperation.RelyOnHomes _ -> Term.of(TermKind.INTEGER, "0");
      case StoreOperation.RelyOnDrop _ -> Term.of(TermKind.INTEGER, "1");
      case StoreOperation.Tidy _ -> Term.of(TermKind.INTEGER, "2");
      case GraphHomes.Claim claim -> Term.string(claim.prefix().toString());
      case Standby.Step _,
          StoreOperation.Rewind _,
          StoreOperation.Repair _,
          StoreOperation.Announce _,
          StoreOperation.Adopt _,
          StoreOperation.Forget _ ->
          throw new IllegalArgumentException("earlier releases had no " + operation);
    };
  }

  private static Optional<StoreOperation> operationIn(GraphHome entry) {
    int store = entry.store();
    if (entry.graph().kind() == TermKind.STRING) {
      return Optional.of(new GraphHomes.Claim(GraphPrefix.parse(entry.graph().text()), store));
    }
    return Stream.<StoreOperation>of(
            new StoreOperation.Empty(store),
            new StoreOperation.Survey(store),
            new StoreOperation.RelyOnHomes(store),
            new StoreOperation.RelyOnDrop(store),
            new StoreOperation.Tidy(store))
        .filter(operation -> literalFor(operation).equals(entry.graph()))
        .findAny();
  }

  private static List<GraphHome> namesIn(List<GraphHome> entries) {
    return entries.stream().filter(entry -> operationIn(entry).isEmpty()).toList();
  }

  private static Stream<StoreOperation> operationsIn(List<GraphHome> entries) {
    return entries.stream().flatMap(entry -> operationIn(entry).stream());
  }

  public static CommitRecord record(Decoder in) {
    CommitRecord old = CommitRecord.decode(in);
    return new CommitRecord(
        old.id(),
        old.shards(),
        namesIn(old.graphs()),
        operationsIn(old.graphs()).toList(),
        old.effects(),
        old.wholeStores(),
        old.carried());
  }

  public static Catalog decode(Decoder in) {
    CatalogDraft draft = new CatalogDraft();
    draft.decodeShards(in);
    List<GraphHome> entries =
        in.list(_ -> new GraphHome(in.term(), in.below(draft.layout.stores().size())));
    draft.homes =
        GraphHomes.of(
            namesIn(entries), operationsIn(entries).map(GraphHomes.Claim.class::cast).toList());
    List<Change.Setting> settings = in.list(_ -> new Change.Setting(in.string(), in.string()));
    draft.summary = Summary.decode(in);
    draft.statistics = Statistics.decode(in);
    return withSettings(new Catalog(draft), settings);
  }

  /** With these settings and no others, counting those that writes made. */
  public static Catalog withSettings(Catalog catalog, List<Change.Setting> settings) {
    return catalog
        .withOnly(settings)
        .edited(
            draft -> {
              draft.origin = take(draft, ORIGIN).get("");
              draft.storeTruncations =
                  StoreTruncations.NONE.releasing(
                      take(draft, RELEASED).entrySet().stream()
                          .map(LegacyCatalog::released)
                          .toList());
              take(draft, EMPTIED)
                  .forEach(
                      (store, version) ->
                          draft.storeTruncations =
                              draft.storeTruncations.emptied(
                                  Integer.parseInt(store), Long.parseLong(version)));
              take(draft, TIDY)
                  .forEach(
                      (store, _) ->
                          draft.storeTruncations =
                              draft.storeTruncations.tidied(Integer.parseInt(store)));
            });
  }

  private static StoreTruncations.Released released(Map.Entry<String, String> setting) {
    String[] parts = setting.getKey().split("/", 2);
    return new StoreTruncations.Released(
        new GraphHomes.Claim(GraphPrefix.parse(parts[1]), Integer.parseInt(parts[0])),
        Long.parseLong(setting.getValue()));
  }

  /** Removes the settings under a prefix, and gives them by the rest of their keys. */
  private static Map<String, String> take(CatalogDraft draft, String prefix) {
    Map<String, String> taken = new TreeMap<>();
    draft.settings.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)) {
            taken.put(key.substring(prefix.length()), value);
          }
        });
    draft.settings = draft.settings.minusAll(taken.keySet().stream().map(prefix::concat).toList());
    return taken;
  }

  /** As the limit on settings counted them. */
  public static int countSettings(Catalog catalog) {
    StoreTruncations storeTruncations = catalog.storeTruncations();
    return catalog.settings().size()
        + (catalog.origin() == null ? 0 : 1)
        + storeTruncations.versions().size()
        + Long.bitCount(storeTruncations.tidy())
        + storeTruncations.released().size();
  }

  /** A new catalog, with all that another kept among its settings. */
  public static Catalog withoutContent(Catalog catalog, Layout layout) {
    return Catalog.of(layout)
        .edited(
            draft -> {
              draft.settings = TreePMap.from(catalog.settings());
              draft.origin = catalog.origin();
              draft.storeTruncations = catalog.storeTruncations();
            });
  }

  /** For the end of a replay, until which mirrors come and go as settings. */
  public static Catalog upgraded(Catalog catalog, List<List<LegacyGap>> gapsByShard) {
    return catalog.edited(
        draft -> {
          draft.mirrors = take(draft, MIRROR).keySet().stream().map(Mirror::parse).toList();
          draft.gaps = List.copyOf(gapsByShard);
        });
  }
}

package dev.hindsight.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes that the planners have given a {@link StorePart}. It is advice: each holder proves for
 * each request that its tables are exact. A store's placements are one setting, with a line each.
 *
 * <pre>
 * tables/v1/STORE-ID    FROM-KEY TO-KEY SERVING-NODE... +BUILDING-NODE...
 * </pre>
 *
 * @param serving those that gateways ask
 * @param building those that are to get the tables, or wait for enough others to have them
 */
public record PartPlacement(StorePart part, List<String> serving, List<String> building) {
  private static final String PREFIX = "tables/v1/";
  private static final String BUILDING = "+";

  /** All of its nodes, those that serve first. */
  public List<String> holders() {
    return Stream.concat(serving.stream(), building.stream()).toList();
  }

  /** For an operator. */
  public String describe(Layout layout) {
    return part.nameIn(layout)
        + (serving.isEmpty() ? "" : " served by " + String.join(", ", serving))
        + (serving.isEmpty() || building.isEmpty() ? "" : ", and")
        + (building.isEmpty() ? "" : " being built on " + String.join(", ", building));
  }

  /** The name of a store's setting. */
  public static String keyOf(int store) {
    return PREFIX + store;
  }

  /** Whether any store has placements. */
  public static boolean anyIn(Catalog catalog) {
    return catalog.hasSettingsUnder(PREFIX);
  }

  /** The placements of all stores. */
  public static List<PartPlacement> allIn(Catalog catalog) {
    return anyIn(catalog)
        ? catalog.layout().stores().stream()
            .flatMap(store -> of(catalog, store.id()).stream())
            .toList()
        : List.of();
  }

  /** The placements of a store that fit its shards. While the store is cut anew, some overlap. */
  public static List<PartPlacement> of(Catalog catalog, int store) {
    return catalog
        .settings()
        .getOrDefault(keyOf(store), "")
        .lines()
        .map(line -> parse(store, line))
        .filter(each -> !each.part.shards(catalog.layout()).isEmpty())
        .toList();
  }

  /** The placements of a store that gateways use. Of two that overlap, that is the first. */
  public static List<PartPlacement> inService(Catalog catalog, int store) {
    List<PartPlacement> used = new ArrayList<>();
    for (PartPlacement each : of(catalog, store)) {
      if (!each.serving.isEmpty() && used.stream().noneMatch(it -> it.part.overlaps(each.part))) {
        used.add(each);
      }
    }
    return used;
  }

  /** What replaces all of a store's placements. */
  public static Change.Setting setting(int store, List<PartPlacement> placements) {
    return new Change.Setting(
        keyOf(store),
        placements.stream().map(PartPlacement::line).collect(Collectors.joining("\n")));
  }

  private String line() {
    return Stream.of(
            Stream.of(part.keys().fromKey(), part.keys().toKey()).map(String::valueOf),
            serving.stream(),
            building.stream().map(BUILDING::concat))
        .flatMap(words -> words)
        .collect(Collectors.joining(" "));
  }

  private static PartPlacement parse(int store, String line) {
    List<String> words = List.of(line.split(" "));
    List<String> nodes = words.subList(2, words.size());
    return new PartPlacement(
        new StorePart(
            store, new KeyRange(Long.parseLong(words.get(0)), Long.parseLong(words.get(1)))),
        nodes.stream().filter(node -> !node.startsWith(BUILDING)).toList(),
        nodes.stream()
            .filter(node -> node.startsWith(BUILDING))
            .map(node -> node.substring(1))
            .toList());
  }
}

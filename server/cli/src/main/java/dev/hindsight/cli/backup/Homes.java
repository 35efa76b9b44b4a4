package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's {@link GraphHomes}, and so its rules, under the names that a manifest has.
 *
 * @param stores in the order of their ids here, which are not the cluster's
 */
record Homes(List<String> stores, GraphHomes ids) {
  /** From the listed graphs and the prefixes of each store. */
  static Homes of(Map<String, List<String>> graphs, Map<String, List<String>> prefixes) {
    List<String> stores = List.copyOf(graphs.keySet());
    List<GraphHomes.Claim> claims = new ArrayList<>();
    prefixes.forEach(
        (store, own) ->
            own.forEach(
                prefix ->
                    claims.add(
                        new GraphHomes.Claim(GraphPrefix.parse(prefix), stores.indexOf(store)))));
    GraphHomes ids = GraphHomes.EMPTY.claiming(claims);
    for (Map.Entry<String, List<String>> store : graphs.entrySet()) {
      for (String graph : store.getValue()) {
        ids = ids.listing(termOf(graph), stores.indexOf(store.getKey()));
      }
    }
    return new Homes(stores, ids);
  }

  private static Term termOf(String graph) {
    return GraphPrefix.parse(graph).start();
  }

  private GraphHomes.Claim claim(String prefix, String store) {
    return new GraphHomes.Claim(GraphPrefix.parse(prefix), stores.indexOf(store));
  }

  @Nullable String storeOf(String graph) {
    int id = ids.home(termOf(graph));
    return id == GraphHomes.NONE ? null : stores.get(id);
  }

  boolean lists(String graph) {
    return ids.listedHome(termOf(graph)) != null;
  }

  /** Whether no other store has a prefix that overlaps this one. */
  boolean allows(String prefix, String store) {
    return ids.allows(claim(prefix, store));
  }

  /** Whether a store has this prefix, or a shorter one that takes it in. */
  boolean hasClaimed(String prefix, String store) {
    return ids.claims().stream()
        .anyMatch(
            claim ->
                stores.get(claim.store()).equals(store) && claim.prefix().covers(termOf(prefix)));
  }

  Homes withStore(String store) {
    return stores.contains(store)
        ? this
        : new Homes(Stream.concat(stores.stream(), Stream.of(store)).toList(), ids)
            .listing(Store.GRAPH_PREFIX + store, store);
  }

  /** With a graph in this store, whatever home it had. */
  Homes listing(String graph, String store) {
    return store.equals(storeOf(graph))
        ? this
        : new Homes(stores, ids.listing(termOf(graph), stores.indexOf(store)));
  }

  /** With a prefix in this store, to which those of any other give way. */
  Homes claiming(String prefix, String store) {
    return new Homes(stores, ids.seizing(claim(prefix, store)));
  }

  Homes releasing(String prefix, String store) {
    return new Homes(stores, ids.releasing(claim(prefix, store)::equals));
  }

  /** The listed graphs of each store, in order. */
  Map<String, List<String>> graphs() {
    Map<String, List<String>> graphs = new LinkedHashMap<>();
    stores.forEach(store -> graphs.put(store, new ArrayList<>()));
    ids.listed()
        .forEach(
            (graph, id) ->
                requireNonNull(graphs.get(stores.get(id))).add(new GraphPrefix(graph).toString()));
    graphs.values().forEach(Collections::sort);
    return graphs;
  }

  /** Those of the stores that have any. */
  Map<String, List<String>> prefixes() {
    return ids.claims().stream()
        .collect(
            Collectors.groupingBy(
                claim -> stores.get(claim.store()),
                LinkedHashMap::new,
                Collectors.mapping(claim -> claim.prefix().toString(), Collectors.toList())));
  }

  /**
   * Whether a cluster with these homes gets exactly the wanted ones by listing names, claiming
   * prefixes, and releasing those under which it has no data.
   */
  boolean canBecome(Homes wanted) {
    Homes homes = this;
    Map<String, List<String>> graphs = wanted.graphs();
    for (Map.Entry<String, List<String>> store : graphs.entrySet()) {
      for (String graph : store.getValue()) {
        homes = storeOf(graph) == null ? homes.listing(graph, store.getKey()) : homes;
      }
    }
    List<GraphHomes.Claim> claims =
        wanted.ids.claims().stream()
            .map(claim -> claim(claim.prefix().toString(), wanted.stores.get(claim.store())))
            .toList();
    if (!claims.stream().allMatch(ids::allows)) {
      return false;
    }
    Homes reached = new Homes(stores, homes.ids.claiming(claims));
    return Set.copyOf(reached.ids.claims()).containsAll(claims)
        && reached.graphs().entrySet().stream()
            .allMatch(
                store ->
                    graphs.containsKey(store.getKey())
                        ? digests(store.getValue()).equals(digests(graphs.get(store.getKey())))
                        : store.getValue().stream()
                            .allMatch(graph -> wanted.storeOf(graph) == null));
  }

  /** One cluster may list a name where another lists its digest. */
  private static Set<Term> digests(List<String> graphs) {
    return graphs.stream().map(Homes::termOf).map(Digests::fullOf).collect(Collectors.toSet());
  }
}

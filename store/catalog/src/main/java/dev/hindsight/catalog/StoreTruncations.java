package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * What is remembered of the writes that emptied a store without naming its graphs.
 *
 * @param versions the last of each such store
 * @param tidy the mask of the stores that are known to have no quad of a graph with no home
 * @param released the last prefixes that stores have given up, newest first, for a rollback to
 *     claim
 */
record StoreTruncations(TreePMap<Integer, Long> versions, long tidy, List<Released> released) {
  static final StoreTruncations NONE = new StoreTruncations(TreePMap.empty(), 0, List.of());

  record Released(GraphHomes.Claim claim, long version) {}

  long version(int store) {
    return versions.getOrDefault(store, 0L);
  }

  boolean isTidy(int store) {
    return (tidy >>> store & 1) != 0;
  }

  StoreTruncations emptied(int store, long version) {
    return new StoreTruncations(versions.plus(store, version), tidy, released);
  }

  StoreTruncations tidied(int store) {
    return new StoreTruncations(versions, tidy | 1L << store, released);
  }

  /** With the claims that a version has ended. */
  StoreTruncations releasing(GraphHomes before, GraphHomes after, long version) {
    Set<GraphHomes.Claim> kept = Set.copyOf(after.claims());
    return releasing(
        before.claims().stream()
            .filter(claim -> !kept.contains(claim))
            .map(claim -> new Released(claim, version))
            .toList());
  }

  StoreTruncations releasing(List<Released> more) {
    Map<GraphHomes.Claim, Released> latest = new HashMap<>();
    Stream.concat(released.stream(), more.stream()).forEach(each -> latest.put(each.claim, each));
    return new StoreTruncations(
        versions,
        tidy,
        latest.values().stream()
            .sorted(
                Comparator.comparingLong(Released::version)
                    .reversed()
                    .thenComparing(each -> each.claim.store() + "/" + each.claim.prefix()))
            .limit(GraphHomes.MAX_PREFIXES)
            .toList());
  }

  Encoder encode(Encoder out) {
    return out.list(
            versions.entrySet(), (_, last) -> out.number(last.getKey()).number(last.getValue()))
        .fixed(tidy)
        .list(
            released,
            (_, each) ->
                out.term(each.claim.prefix().start())
                    .number(each.claim.store())
                    .number(each.version));
  }

  static StoreTruncations decode(Decoder in) {
    TreePMap<Integer, Long> versions = TreePMap.empty();
    for (int left = in.count(); left > 0; left--) {
      versions = versions.plus(in.below(Store.MAX_STORES), in.number());
    }
    return new StoreTruncations(
        versions,
        in.fixed(),
        in.list(
            _ ->
                new Released(
                    new GraphHomes.Claim(new GraphPrefix(in.term()), in.below(Store.MAX_STORES)),
                    in.number())));
  }
}

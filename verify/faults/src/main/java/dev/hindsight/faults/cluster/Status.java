package dev.hindsight.faults.cluster;

import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The output of {@code cluster status --json}. */
public record Status(List<URI> gateways, List<Node> nodes) {
  /** One shard of a store. */
  public record Shard(String store, int shard) {}

  /** One process. */
  public record Node(
      String name,
      long pid,
      List<String> roles,
      List<Shard> shards,
      List<Shard> follows,
      String address,
      String state,
      String waitingFor) {
    public boolean isReady() {
      return state.equals("ready");
    }
  }

  public List<String> names(Predicate<Node> test) {
    return nodes.stream().filter(test).map(Node::name).toList();
  }

  public List<String> names() {
    return names(_ -> true);
  }

  public List<String> withRole(String role) {
    return names(node -> node.roles().contains(role));
  }

  public List<Shard> shards() {
    return nodes.stream().flatMap(node -> node.shards().stream()).distinct().toList();
  }

  public List<String> voters(Shard shard) {
    return names(node -> node.shards().contains(shard));
  }

  public Set<String> stores() {
    return shards().stream().map(Shard::store).collect(Collectors.toSet());
  }

  /** Whether the ledger and every shard keep a majority without these nodes. */
  public boolean canSpare(Collection<String> failed) {
    return stores().stream().allMatch(store -> canSpare(store, failed));
  }

  /** The voters of its first shard, which keep the ledger's log. */
  public List<String> keepers(String store) {
    return voters(new Shard(store, 0));
  }

  /** Those that have no majority of keepers without these nodes. */
  public List<String> storesSilencedBy(Collection<String> failed) {
    return stores().stream().filter(store -> !outlasts(keepers(store), failed)).sorted().toList();
  }

  /** Whether the ledger and the shards of one store keep a majority without these nodes. */
  public boolean canSpare(String store, Collection<String> failed) {
    return ledgerCanSpare(failed)
        && shards().stream()
            .filter(shard -> shard.store().equals(store))
            .allMatch(shard -> outlasts(voters(shard), failed));
  }

  public boolean ledgerCanSpare(Collection<String> failed) {
    return outlasts(withRole("ledger"), failed);
  }

  private static boolean outlasts(List<String> group, Collection<String> failed) {
    return 2 * group.stream().filter(failed::contains).count() < group.size();
  }
}

package dev.hindsight.simulation;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a simulated cluster is set up.
 *
 * @param sparesConfigured false for a stale {@code cluster.json}, which lacks the spare nodes
 * @param cramped whether logs get new images, and keepers are refilled, all the time
 */
record Plan(Layout layout, int members, boolean sparesConfigured, boolean cramped) {
  static final List<String> SPARES = List.of("p", "q", "r");

  /**
   * Each letter is a node. Spaces part the stores, which are named A, B and so on, and commas part
   * a store's shards.
   */
  static Plan of(String stores) {
    Layout layout = Layout.EMPTY;
    for (String store : stores.split(" ", -1)) {
      layout =
          layout.with(
              new LayoutChange.AddStore(
                  Character.toString('A' + layout.stores().size()),
                  Stream.of(store.split(",", -1)).map(Plan::letters).toList()));
    }
    return new Plan(layout, 3, true, false);
  }

  static List<String> letters(String word) {
    return word.chars().mapToObj(Character::toString).toList();
  }

  List<String> memberNames() {
    return IntStream.rangeClosed(1, members).mapToObj(Integer::toString).toList();
  }

  List<String> nodes() {
    return Stream.concat(
            layout.shards().stream().flatMap(shard -> shard.nodes().stream()), SPARES.stream())
        .distinct()
        .toList();
  }

  List<String> configuredNodes() {
    return nodes().stream().filter(node -> sparesConfigured || !SPARES.contains(node)).toList();
  }
}

package dev.hindsight.copy.parts;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Says which nodes may have a store's tables. */
public record PartNodes(Catalog catalog, Confinement configured) {
  /** Those that have one of its shards, other than as a mirror. */
  Set<String> own(int store) {
    Set<String> own = new LinkedHashSet<>();
    for (Shard shard : catalog.layout().shardsOf(store)) {
      shard.nodes().stream().filter(node -> !shard.isMirror(node)).forEach(own::add);
    }
    return own;
  }

  /** Whether its tables must stay on its own nodes. */
  boolean isConfined(int store) {
    return (configured.asOf(catalog).mask(catalog.layout()) >>> store & 1) != 0;
  }

  /** Those of a part's holders that may have it. The others' placement is out of date. */
  public List<String> holders(PartPlacement placed) {
    int store = placed.part().store();
    return isConfined(store)
        ? placed.holders().stream().filter(own(store)::contains).toList()
        : placed.holders();
  }
}

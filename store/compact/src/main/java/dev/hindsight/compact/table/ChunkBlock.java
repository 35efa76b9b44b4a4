package dev.hindsight.compact.table;

import dev.hindsight.quads.ShardView;

/** A chunk whose keys are objects. */
record ChunkBlock(Chunk identity, TableScan scan) implements ShardView.Block {
  @Override
  public int mostObjects() {
    return identity.keys.slots;
  }

  @Override
  public int read(int[] objects, int[] counts) {
    ChunkRows rows = new ChunkRows(identity);
    rows.seek(identity, ShardView.ANY, Integer.MAX_VALUE);
    return rows.readKeys(objects, counts, 0);
  }

  @Override
  public int[] changes() {
    return scan.changedKeys();
  }
}

package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Committed changes on their way between members, relays and readers.
 *
 * @param known the highest version that the sender knows to be committed, with or without its
 *     change
 * @param blocks in order, with no gap between them
 */
public record CommitBatch(long known, List<Block> blocks) {
  public static final CommitBatch NONE = new CommitBatch(0, List.of());

  /** The changes that follow a version, or none if there is a gap before them. */
  public List<Change> after(long version) {
    List<Change> changes = new ArrayList<>();
    for (Block block : blocks) {
      long reached = version + changes.size();
      if (block.continues(reached)) {
        changes.addAll(block.after(reached));
      }
    }
    return changes;
  }

  public Encoder encode(Encoder out) {
    return out.number(known).list(blocks, (_, block) -> block.encode(out));
  }

  public static CommitBatch decode(Decoder in) {
    return new CommitBatch(in.number(), in.list(Block::decode));
  }
}

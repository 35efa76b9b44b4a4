package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * What a stopped ledger's log has decided. A rebuild keeps that log, so it must decide alike for
 * the shards that the log says nothing of, even if no dossier has noted it yet.
 *
 * @param epoch of its layout
 * @param lastCommits by shard
 */
public record Remains(
    long epoch, Gaps gaps, Dossier.Proofs proofs, List<Hold> holds, List<Long> lastCommits) {
  public static final Remains NONE =
      new Remains(0, Gaps.NONE, Dossier.Proofs.NONE, List.of(), List.of());

  public Encoder encode(Encoder out) {
    return proofs
        .encode(gaps.encode(out.number(epoch)))
        .list(holds, (_, hold) -> hold.encode(out))
        .list(lastCommits, Encoder::number);
  }

  public static Remains decode(Decoder in) {
    return new Remains(
        in.number(),
        Gaps.decode(in),
        Dossier.Proofs.decode(in),
        in.list(Hold::decode),
        in.list(Decoder::number));
  }
}

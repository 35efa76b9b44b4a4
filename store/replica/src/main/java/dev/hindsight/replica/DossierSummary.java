package dev.hindsight.replica;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Gaps;
import java.util.List;

/**
 * How far the parts of a node's {@link Dossier} reach, so that a rebuild can choose whose to read.
 *
 * @param furthest the version of the furthest mark that the node has noted
 * @param notedAt the version of the dossier, or -1 if it has none
 * @param homesAt that of its homes, or -1
 * @param provenAt that of its proofs
 * @param keyedAt that of its idempotency keys
 * @param permanent see {@link Dossier#permanent}
 */
record DossierSummary(
    long furthest,
    long notedAt,
    long homesAt,
    long provenAt,
    long keyedAt,
    List<Change.Setting> permanent,
    Gaps gaps) {
  static DossierSummary of(
      Dossier dossier, boolean hasHomes, long furthest, long provenAt, long keyedAt) {
    return new DossierSummary(
        furthest,
        hasHomes ? dossier.mark().version() : -1,
        hasHomes ? dossier.homesAt() : -1,
        provenAt,
        keyedAt,
        dossier.permanent(),
        dossier.gaps());
  }

  boolean isInWaiver() {
    return homesAt < notedAt;
  }

  Encoder encode(Encoder out) {
    out.number(furthest)
        .signed(notedAt)
        .signed(homesAt)
        .number(provenAt)
        .number(keyedAt)
        .list(permanent, (_, setting) -> out.string(setting.key()).string(setting.value()));
    return gaps.encode(out);
  }

  static DossierSummary decode(Decoder in) {
    return new DossierSummary(
        in.number(),
        in.signed(),
        in.signed(),
        in.number(),
        in.number(),
        in.list(_ -> new Change.Setting(in.string(), in.string())),
        Gaps.decode(in));
  }
}

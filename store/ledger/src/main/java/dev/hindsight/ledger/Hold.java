package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A write that a shard has staged, and that a {@linkplain Waivers waived} store may have committed
 * under a ledger that was lost. Until that store is back or dropped, nothing reads or writes what
 * the write would change. So the shard can still apply it then, as if it had done so in its turn.
 * It is a setting of the catalog.
 *
 * @param stores the mask of all the write's stores
 * @param after if the write has a version up to this one, the shard has it already
 * @param subjects hashes, or none for any subject
 * @param predicates the same
 */
public record Hold(
    int shard, WriteId id, long stores, long after, List<Long> subjects, List<Long> predicates) {

  static final String PREFIX = "held/v1/";
  private static final int MOST_TERMS = 256;

  /** Of a write that changes these quads, or for none, that may change anything. */
  public static Hold of(int shard, WriteId id, long stores, List<Quad> quads) {
    return new Hold(
        shard, id, stores, 0, hashes(quads, Quad::subject), hashes(quads, Quad::predicate));
  }

  private static List<Long> hashes(List<Quad> quads, Function<Quad, Term> place) {
    List<Long> hashes = quads.stream().map(place).map(Term::hash).distinct().toList();
    return hashes.size() > MOST_TERMS ? List.of() : hashes;
  }

  /** Those that still await a store. */
  public static List<Hold> inForce(Catalog catalog) {
    long waived = Waivers.in(catalog);
    return waived == 0
        ? List.of()
        : all(catalog).stream().filter(hold -> hold.awaits(waived)).toList();
  }

  public static List<Hold> all(Catalog catalog) {
    return among(Dossier.lastingIn(catalog));
  }

  public static List<Hold> among(List<Change.Setting> settings) {
    return settings.stream()
        .filter(setting -> setting.key().startsWith(PREFIX))
        .map(setting -> decode(new Decoder(Base64.getDecoder().decode(setting.value()))))
        .toList();
  }

  public boolean awaits(long waived) {
    return (stores & waived) != 0;
  }

  public Hold since(long version) {
    return new Hold(shard, id, stores, version, subjects, predicates);
  }

  public Change.Setting asSetting() {
    return new Change.Setting(
        PREFIX + shard + "/" + id,
        Base64.getEncoder().encodeToString(encode(new Encoder()).toBytes()));
  }

  /** The mask of its shard's store. */
  public long storeIn(Catalog catalog) {
    return 1L << catalog.layout().shard(shard).store();
  }

  /** Null stands for any term. */
  public boolean covers(@Nullable Term subject, @Nullable Term predicate) {
    return has(subjects, subject) && has(predicates, predicate);
  }

  private static boolean has(List<Long> hashes, @Nullable Term term) {
    return term == null || hashes.isEmpty() || hashes.contains(term.hash());
  }

  /** It names the awaited store only if that is among the known ones. */
  public HindsightException refusal(Catalog catalog, long knownStores) {
    long awaited = stores & Waivers.in(catalog) & knownStores;
    return new HindsightException(
        ErrorCode.STORE_UNREACHABLE,
        "the request needs data that an unfinished write may have changed, and "
            + (awaited == 0
                ? "that write awaits a store that was waived"
                : Waivers.explain(catalog.layout().store(Long.numberOfTrailingZeros(awaited)))));
  }

  public Encoder encode(Encoder out) {
    id.encode(out.number(shard));
    return out.fixed(stores)
        .number(after)
        .list(subjects, Encoder::fixed)
        .list(predicates, Encoder::fixed);
  }

  public static Hold decode(Decoder in) {
    return new Hold(
        in.natural(),
        WriteId.decode(in),
        in.fixed(),
        in.number(),
        in.list(Decoder::fixed),
        in.list(Decoder::fixed));
  }
}

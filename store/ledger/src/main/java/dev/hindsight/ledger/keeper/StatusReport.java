package dev.hindsight.ledger.keeper;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ById;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link StatusRequest}.
 *
 * @param log null if it has none
 * @param applied by shard, the last commit in each of the node's folders
 * @param notedFirstEra the {@link FirstEra} that the node was last told
 * @param stores from level 2, see {@link Replicas#stores}
 */
public record StatusReport(
    KeeperMetadata metadata,
    @Nullable LogOutline log,
    Map<Integer, Long> applied,
    long notedFirstEra,
    Map<Integer, String> stores) {
  /**
   * Stands among the shards for the last version that a release up to 0.3.0 had the node note, such
   * as that of a revocation.
   */
  public static final int NO_SHARD = Integer.MAX_VALUE - 1;

  public StatusReport(
      KeeperMetadata metadata,
      @Nullable LogOutline log,
      Map<Integer, Long> applied,
      long notedFirstEra) {
    this(metadata, log, applied, notedFirstEra, Map.of());
  }

  /** Of a member, whose log alone says which cluster it is of. */
  public StatusReport(
      KeeperMetadata metadata, @Nullable LogOutline log, Map<Integer, Long> applied) {
    this(metadata, log, applied, FirstEra.UNKNOWN);
  }

  /** Of a node that has nothing but a promise. */
  public static StatusReport empty(long promise) {
    return new StatusReport(KeeperMetadata.NONE.promising(promise), null, Map.of());
  }

  public boolean hasLog(Predicate<LogOutline> test) {
    return log != null && test.test(log);
  }

  /** The highest era that it knows of. */
  public long era() {
    return Math.max(metadata.promise(), log == null ? 0 : log.last().era());
  }

  /** See {@link FirstEra}. */
  public long firstEra() {
    return log == null ? notedFirstEra : log.firstEra();
  }

  /** Whether its folder is of another cluster than the one with this first era. */
  public boolean isForeignTo(long firstEra) {
    return FirstEra.differ(firstEra(), firstEra);
  }

  /**
   * The entries of a store that it has and another log lacks, whether set aside already or not.
   *
   * @param heard see {@link LogOutline#lostIn}
   */
  public Stream<Position> lostIn(LogOutline other, String store, boolean heard) {

    LogOutline own = log;
    Stream<Position> aside =
        metadata.fences().stream()
            .filter(fence -> fence.store().equals(store))
            .map(Fence::lost)
            .filter(lost -> !other.lineage().contains(lost));
    return own == null
        ? aside
        : Stream.concat(
            aside,
            metadata.keeps().stream()
                .filter(kept -> kept.name().equals(store))
                .flatMap(kept -> own.lostIn(other, kept.id(), heard).stream()));
  }

  /** As {@link #asKeeperOf(Store)}, unless its log cannot have heard of that store. */
  public StatusReport asKeeperOf(Store store, Catalog present) {
    return hasLog(own -> NewStores.isNewerThan(own, store, present)) ? this : asKeeperOf(store);
  }

  /** As that of a store's keeper, whatever its own log has made of that. */
  public StatusReport asKeeperOf(Store store) {
    return new StatusReport(
        metadata.alsoKeeping(List.of(store)), log, applied, notedFirstEra, stores);
  }

  StatusReport withStores(Map<Integer, String> named) {
    return new StatusReport(metadata, log, applied, notedFirstEra, named);
  }

  public byte[] toBytes() {
    Encoder out = metadata.encode(new Encoder()).bool(log != null);
    ById.encode(log == null ? out : log.encode(out), applied, Encoder::number);
    long firstEra = log == null ? notedFirstEra : FirstEra.UNKNOWN;
    return (stores.isEmpty()
            ? FirstEra.append(out, firstEra)
            : ById.encode(out.number(firstEra), stores, Encoder::string))
        .toBytes();
  }

  public static StatusReport decode(Decoder in) {
    return new StatusReport(
        KeeperMetadata.decode(in),
        in.bool() ? LogOutline.decode(in) : null,
        ById.decode(in, Decoder::number),
        FirstEra.decode(in),
        in.hasMore() ? ById.decode(in, Decoder::string) : Map.of());
  }
}

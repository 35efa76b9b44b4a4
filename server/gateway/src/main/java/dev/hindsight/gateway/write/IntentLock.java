package dev.hindsight.gateway.write;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Lease;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an update that keeps losing its turn. It posts what it reads as a setting of the cluster,
 * and every gateway holds back the writes that would change that, until the setting goes or its
 * time is up. Only progress rests on this: the ledger checks the update like any other.
 */
final class IntentLock implements AutoCloseable {
  private static final int MOST_ENTRIES = 256;
  private static final int MOST_COMPARED_QUADS = 1024;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A gateway that only writes learns of a setting within about this long. */
  private static final long SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  private static final int ATTEMPTS_COVERED = 3;

  /** Ten pauses that each grow by this outlast the spreading. */
  private static final long GROWING_PAUSE_NANOS = SPREAD_NANOS / 50;

  /** Its time runs from when this process first saw it, so no clocks need agree. */
  private record Claim(
      long owner,
      long endNanos,
      long visible,
      long stores,
      boolean graphNames,
      Predicate<CommitRecord> overlap) {
    static Claim parse(String value) {
      Decoder in = new Decoder(Base64.getDecoder().decode(value));
      Lease lease = Lease.decode(in);
      ReadSet plain = ReadSet.decode(in);
      ReadSet reads = in.hasMore() ? plain.decodeAccess(in) : plain;
      return new Claim(
          lease.owner(),
          Time.nanos() + lease.nanos(),
          reads.visible(),
          reads.reach(),
          reads.entries().contains(ReadSet.GRAPH_NAMES) || reads.listedStores().length > 0,
          reads.overlap());
    }
  }

  private static final LoadingCache<String, Claim> SEEN =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(4L * Store.MAX_STORES)
          .build(Claim::parse);

  private final Call call;
  private final long owner = ThreadLocalRandom.current().nextLong();

  /** The setting of its claim, once it has made one. */
  private @Nullable String claimed;

  private int lossesSinceClaim;

  IntentLock(Call call) {
    this.call = call;
  }

  /** Waits while another update has claimed what a write may change. */
  void give(Write write) {
    giveWhile((claim, catalog) -> isInTheWay(write, claim, catalog));
  }

  /**
   * Waits while another update has claimed what a load into some stores, or the rest of its write,
   * may change.
   */
  void give(long stores, Write rest) {
    giveWhile((claim, catalog) -> (claim.stores & stores) != 0 || isInTheWay(rest, claim, catalog));
  }

  private void giveWhile(BiPredicate<Claim, Catalog> inTheWay) {
    Catalog catalog = call.backend().ledger().latest();
    while (catalog != null) {
      if (!mustYield(catalog, inTheWay)) {
        return;
      }
      Fiber.sleepNanos(POLL_NANOS);
      call.exchange().check();
      catalog = snapshot();
    }
  }

  /** Of two claims that were made at once, only the later in the settings' order yields. */
  private boolean mustYield(Catalog catalog, BiPredicate<Claim, Catalog> inTheWay) {
    for (String setting : Lease.settingsOf(catalog)) {
      Claim claim = current(catalog, setting);
      if (claim != null && (claim.owner == owner || inTheWay.test(claim, catalog))) {
        return claim.owner != owner;
      }
    }
    return false;
  }

  private static boolean isInTheWay(Write write, Claim claim, Catalog catalog) {
    int size = write.size();
    ToIntFunction<Term> homes = graph -> write.likelyHome(graph, catalog);
    Predicate<Term> isSeen = graph -> (claim.visible >>> homes.applyAsInt(graph) & 1) != 0;
    if ((write.emptiedStores() & claim.stores) != 0
        || (claim.graphNames && write.homes().keySet().stream().anyMatch(isSeen))) {
      return true;
    }
    Predicate<Term> isNew = isSeen.and(graph -> catalog.home(graph) < 0);
    if (size > MOST_COMPARED_QUADS) {
      Predicate<Term> reaches =
          isNew.or(graph -> (claim.stores >>> homes.applyAsInt(graph) & 1) != 0);
      return Fiber.offload(
          size,
          () ->
              Stream.concat(write.clearedGraphs().stream(), quadsOf(write).map(Quad::graph))
                  .anyMatch(reaches));
    }
    return (claim.graphNames && write.inserts().stream().map(Quad::graph).anyMatch(isNew))
        || claim.overlap.test(outline(write, homes, catalog.layout()));
  }

  private static Stream<Quad> quadsOf(Write write) {
    return Stream.concat(write.deletes().stream(), write.inserts().stream());
  }

  private static @Nullable Claim current(Catalog catalog, String setting) {
    String value = catalog.settings().get(setting);
    Claim claim = value == null ? null : SEEN.get(value);
    return claim != null && Time.nanos() - claim.endNanos < 0 ? claim : null;
  }

  /** A record that changes at least what the write will. */
  private static CommitRecord outline(Write write, ToIntFunction<Term> homes, Layout layout) {
    CommitRecordBuilder record = CommitRecord.builder();
    for (Term graph : write.clearedGraphs()) {
      int home = homes.applyAsInt(graph);
      record.graph(graph, home).deleteAny(home);
    }
    Shard[] byStore = new Shard[layout.stores().size()];
    layout.shards().forEach(shard -> byStore[shard.store()] = shard);
    quadsOf(write).forEach(quad -> record.insert(byStore[homes.applyAsInt(quad.graph())], quad));
    return record.build(new WriteId(0, 0, 0));
  }

  /**
   * Waits for other claims on its stores to end, and makes one for a few attempts of some length.
   */
  void claim(ReadSet reads, long attemptNanos) {
    String setting = Lease.settingFor(reads.visible());
    if (isBetterOffTrying(reads.visible())) {
      return;
    }
    giveWhile((other, _) -> (other.visible & reads.visible()) != 0);
    Catalog catalog = snapshot();
    Claim standing = current(catalog, setting);
    if (standing != null) {
      if (standing.owner == owner) {
        // It has yet to reach some gateway, and quick attempts would run out before it does.
        Fiber.sleepNanos(++lossesSinceClaim * GROWING_PAUSE_NANOS);
      }
      return;
    }
    Encoder out =
        new Lease(catalog.version(), owner, 2 * SPREAD_NANOS + ATTEMPTS_COVERED * attemptNanos)
            .encode();
    reads.with(few(reads.entries())).encode(out);
    if (reads.hasAccess()) {
      reads.under(reads.visible(), List.of()).encodeAccess(out);
    }
    claimed = setting;
    call.exchange().await(set(catalog, setting, Base64.getEncoder().encodeToString(out.toBytes())));
    Fiber.sleepNanos(Math.min(SPREAD_NANOS, ATTEMPTS_COVERED * attemptNanos));
  }

  /**
   * There is one claim at a time on a store, and under overload making it takes seconds. An update
   * with little time would spend it all on waiting for the claims of others, whatever those read.
   */
  private boolean isBetterOffTrying(long visible) {
    long patienceNanos = (long) (Thresholds.WAIT_SHARE * (double) call.timeoutNanos());
    return call.timeoutNanos() < Lease.LONGEST_NANOS
        && (call.backend().admission().isStrained()
            || mustYield(
                call.catalog(),
                (other, _) ->
                    (other.visible & visible) != 0
                        && other.endNanos - Time.nanos() > patienceNanos));
  }

  private static List<Region> few(List<Region> entries) {
    List<Region> few =
        entries.size() <= MOST_ENTRIES
            ? entries
            : entries.stream().map(Region::widened).distinct().toList();
    return few.size() <= MOST_ENTRIES ? few : List.of(Region.of(null, null, null));
  }

  private Catalog snapshot() {
    return call.exchange().await(call.backend().ledger().snapshot());
  }

  /** If the ledger does not take it, the update goes on without, or the claim runs out. */
  private CompletableFuture<?> set(Catalog catalog, String setting, String value) {
    WriteId id = new WriteId(catalog.version(), ThreadLocalRandom.current().nextLong(), 0);
    return call.backend()
        .ledger()
        .submit(new Command.Amend(id, new Change.Setting(setting, value)))
        .handle((_, _) -> true);
  }

  /** Withdraws the claim, if it is still this one's. */
  @Override
  public void close() {
    String setting = claimed;
    if (setting != null) {
      call.backend()
          .ledger()
          .snapshot()
          .thenAccept(
              catalog -> {
                String value = catalog.settings().get(setting);
                if (value != null && SEEN.get(value).owner == owner) {
                  set(catalog, setting, "");
                }
              });
    }
  }
}

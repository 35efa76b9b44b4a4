package dev.hindsight.gateway.write;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.admission.Admission;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an update that keeps losing its turn. It posts what it reads as a setting of the cluster,
 * and every gateway holds back the writes that would change that, until the setting goes or its
 * time is up. Only progress rests on this: the ledger checks the update like any other.
 */
final class RightOfWay implements AutoCloseable {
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
      long owner, long endNanos, long stores, boolean graphNames, Predicate<CommitRecord> overlap) {
    static Claim parse(String value) {
      Decoder in = new Decoder(Base64.getDecoder().decode(value));
      Lease lease = Lease.decode(in);
      ReadSet reads = ReadSet.decode(in);
      return new Claim(
          lease.owner(),
          System.nanoTime() + lease.nanos(),
          reads.reach(),
          reads.entries().contains(ReadSet.GRAPH_NAMES) || reads.listedStores().length > 0,
          reads.overlap());
    }
  }

  private static final LoadingCache<String, Claim> SEEN =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(16).build(Claim::parse);

  private final Call call;
  private final long owner = ThreadLocalRandom.current().nextLong();
  private boolean claimed;
  private int lossesSinceClaim;

  RightOfWay(Call call) {
    this.call = call;
  }

  /** Waits while another update has claimed what a write may change. */
  void give(Write write) {
    giveWhile((claim, catalog) -> isInTheWay(write, claim, catalog));
  }

  /** The same for a load into some stores, and what goes with it. */
  void give(long stores, Write rest) {
    giveWhile((claim, catalog) -> (claim.stores & stores) != 0 || isInTheWay(rest, claim, catalog));
  }

  private void giveWhile(BiPredicate<Claim, Catalog> inTheWay) {
    Catalog catalog = call.backend().ledger().latest();
    while (catalog != null) {
      Claim claim = current(catalog);
      if (claim == null || claim.owner == owner || !inTheWay.test(claim, catalog)) {
        return;
      }
      Fiber.sleepNanos(POLL_NANOS);
      call.exchange().check();
      catalog = snapshot();
    }
  }

  private static boolean isInTheWay(Write write, Claim claim, Catalog catalog) {
    int size = write.clearedGraphs().size() + write.deletes().size() + write.inserts().size();
    if ((write.emptiedStores() & claim.stores) != 0
        || (claim.graphNames && !write.homes().isEmpty())) {
      return true;
    }
    if (size > MOST_COMPARED_QUADS) {
      return Fiber.inOneGo(size, () -> mayReach(write, claim.stores, catalog));
    }
    return (claim.graphNames
            && write.inserts().stream().anyMatch(quad -> catalog.home(quad.graph()) < 0))
        || claim.overlap.test(outline(write, catalog));
  }

  /** A graph that has no home yet may get any. */
  private static boolean mayReach(Write write, long stores, Catalog catalog) {
    return Stream.concat(
            write.clearedGraphs().stream(),
            Stream.concat(write.deletes().stream(), write.inserts().stream()).map(Quad::graph))
        .mapToInt(catalog::home)
        .anyMatch(home -> home < 0 || (stores >>> home & 1) != 0);
  }

  private static @Nullable Claim current(Catalog catalog) {
    String value = catalog.settings().get(Lease.SETTING);
    Claim claim = value == null ? null : SEEN.get(value);
    return claim != null && System.nanoTime() - claim.endNanos < 0 ? claim : null;
  }

  /** A record that changes at least what the write will. */
  private static CommitRecord outline(Write write, Catalog catalog) {
    CommitRecordBuilder record = CommitRecord.builder();
    for (Term graph : write.clearedGraphs()) {
      int home = Math.max(0, catalog.home(graph));
      record.graph(graph, home).deleteAny(home);
    }
    Stream.concat(write.deletes().stream(), write.inserts().stream())
        .forEach(quad -> record.insert(catalog.layout().shard(0), quad));
    return record.build(new WriteId(0, 0, 0));
  }

  /** Waits for any other claim to end, and makes one for a few attempts of some length. */
  void claim(ReadSet reads, long attemptNanos) {
    if (isBetterOffTrying()) {
      return;
    }
    giveWhile((_, _) -> true);
    Catalog catalog = snapshot();
    Claim standing = current(catalog);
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
    new ReadSet(0, few(reads.entries()), reads.stores()).encode(out);
    claimed = true;
    call.exchange().await(set(catalog, Base64.getEncoder().encodeToString(out.toBytes())));
    Fiber.sleepNanos(Math.min(SPREAD_NANOS, ATTEMPTS_COVERED * attemptNanos));
  }

  /**
   * There is one claim in the cluster, and under overload making it takes seconds. An update with
   * little time would spend it all on waiting for the claims of others, whatever those read.
   */
  private boolean isBetterOffTrying() {
    Claim other = current(call.catalog());
    return call.timeoutNanos() < Lease.LONGEST_NANOS
        && (call.backend().admission().isStrained()
            || (other != null
                && other.owner != owner
                && other.endNanos - System.nanoTime()
                    > (long) (Admission.WAIT_SHARE * (double) call.timeoutNanos())));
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
  private CompletableFuture<?> set(Catalog catalog, String value) {
    WriteId id = new WriteId(catalog.version(), ThreadLocalRandom.current().nextLong(), 0);
    return call.backend()
        .ledger()
        .submit(new Command.Amend(id, new Change.Setting(Lease.SETTING, value)))
        .handle((_, _) -> true);
  }

  /** Withdraws the claim, if it is still this one's. */
  @Override
  public void close() {
    if (claimed) {
      call.backend()
          .ledger()
          .snapshot()
          .thenAccept(
              catalog -> {
                String value = catalog.settings().get(Lease.SETTING);
                if (value != null && SEEN.get(value).owner == owner) {
                  set(catalog, "");
                }
              });
    }
  }
}

package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.copy.HeldCopies.Kept;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.text.index.TextIndexes;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.CopyHolders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's serving copy, and the successor that is built beside it when it is worn, or most of
 * its scope changes.
 */
public final class ServingCopies implements ServingCopy, AutoCloseable {
  /**
   * What a gateway holds.
   *
   * @param lagging the mask of the stores for which it is behind
   * @param building the scope that it is building a copy of or moving to, if any
   * @param outgrown a scope that it cannot keep a copy of within its limit, or nothing
   */
  public record Status(
      CopyScope scope,
      long bytes,
      long lagging,
      @Nullable CopyScope building,
      CopyScope outgrown,
      String reason,
      long builds) {}

  private final ExecutorService threads = BlockingWork.threads("copy");
  private final HeldCopies held;
  private final CopyMaintenance maintenance;
  private final LoadNotices notices;
  private final LoadRelay relay;
  private final Supplier<List<String>> gateways;

  private ServingCopies(
      Network network,
      LedgerClient ledger,
      Supplier<List<String>> gateways,
      CopySettings settings,
      ScopeAssigner placement,
      Path folder) {
    held = new HeldCopies(settings.limitBytes());
    GatewayTree tree = new GatewayTree(gateways.get());
    List<String> ancestors = tree.ancestorsOf(network.self());
    List<String> relays = new ArrayList<>(ancestors);
    if (!tree.childrenOf(network.self()).isEmpty()) {
      // It fetches the files for its children anyway.
      relays.addFirst(network.self());
    }
    maintenance =
        new CopyMaintenance(
            network,
            ledger,
            settings,
            CopyProfile.ofGateway(relays),
            placement,
            folder,
            held,
            threads);
    this.gateways = gateways;
    notices = new LoadNotices(network, gateways, settings);
    relay = new LoadRelay(network, ledger, notices, ancestors, folder);
  }

  /**
   * Starts with the copy that an earlier run left, once that has caught up, or else with none.
   *
   * @param gateways gives the names of all gateways, this one too
   * @param folder for it alone
   */
  public static ServingCopies start(
      Network network,
      LedgerClient ledger,
      Supplier<List<String>> gateways,
      CopySettings settings,
      ScopeAssigner placement,
      Path folder) {
    ServingCopies copies =
        new ServingCopies(network, ledger, gateways, settings, placement, folder);
    if (settings.limitBytes() > 0) {
      ShardStore.leaveSpareMemory();
    }
    network.serve(
        Service.COPY, new CopyRequests(ledger, copies.held, copies.maintenance, copies.threads));
    network.serve(Service.LOAD_RELAY, copies.relay);
    ledger.listen(new BarredCopies(copies.held, settings));
    ledger.listen(copies.held);
    copies.maintenance.start();
    return copies;
  }

  /** For this gateway's writer. */
  public CopyHolders holders() {
    return notices;
  }

  /** Whether queries have come lately. */
  boolean isWanted() {
    return maintenance.isWanted();
  }

  /**
   * Says from what size the cluster is more than a trial. From then on a copy is built after loads
   * although no query comes, and its builds are shared with the other gateways.
   *
   * @param loadingHere whether a load is passing through this gateway
   */
  public void anticipate(long leastTriples, BooleanSupplier loadingHere) {
    maintenance.anticipate(leastTriples, gateways, loadingHere);
  }

  /** Whether bulk loads are running anywhere in the cluster. */
  public boolean isAmidLoads() {
    return maintenance.isAmidLoads();
  }

  /** How many requests of other gateways' builds it has worked on. */
  public long sharedTasks() {
    return maintenance.help.tasks();
  }

  /** How often it has lent a shard's files of a load to a gateway. */
  long relayedLoads() {
    return relay.loans();
  }

  /** Whether there are so many gateways that the stores could not bear a little work for each. */
  public boolean isOneOfMany() {
    return gateways.get().size() > GatewayTree.TOP;
  }

  /** Has a copy built, as a query would. */
  public void prepare() {
    maintenance.asked();
  }

  /** Whether it has no copy, and is building one or would look into that if a query came. */
  public boolean isAwaited() {
    // In this order, a copy that is put in service meanwhile is seen.
    return (!maintenance.isWanted() || held.next() != null) && held.current() == null;
  }

  public Sizes sizes() {
    return held.sizes();
  }

  public TextIndexes.Totals textIndexes() {
    Kept serving = held.current();
    return serving == null ? TextIndexes.Totals.NONE : CopyIndexes.of(serving.copy()).totals();
  }

  public Status status() {
    Kept serving = held.current();

    return new Status(
        serving == null ? CopyScope.NOTHING : serving.copy().served(),
        serving == null ? 0 : serving.copy().bytes(),
        serving == null ? 0 : serving.copy().lagging(),
        maintenance.coming(),
        maintenance.outgrown(),
        maintenance.reason(),
        held.builds());
  }

  @Override
  public State at(Catalog catalog) {
    maintenance.asked();
    Kept serving = held.current();
    return serving == null ? State.NONE : serving.copy().at(catalog.version());
  }

  @Override
  public boolean isBuilt() {
    maintenance.asked();
    return held.current() != null;
  }

  @Override
  public void close() {
    maintenance.close();
    List<Kept> open = held.all();
    open.forEach(kept -> kept.copy().end("the gateway is stopping"));
    tablesOf(open).forEach(tables -> tables.text().indexes().stop());
    relay.close();
    threads.close();
    maintenance.copyLender.close();
    tablesOf(open).forEach(CompactStore::close);
  }

  private static Stream<CompactStore> tablesOf(List<Kept> copies) {
    return copies.stream().flatMap(kept -> Stream.ofNullable(kept.copy().tables()));
  }
}

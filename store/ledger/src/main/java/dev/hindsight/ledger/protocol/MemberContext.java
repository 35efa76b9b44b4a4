package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * A member's surroundings.
 *
 * @param members the names of all, this node among them; the same list on each
 * @param replicaNodes those of the configuration, and any that the node adds to the list as it
 *     meets them. A layout that has been lost may have used any
 * @param firstLayout used only by a cluster that has never run
 * @param locator hears of the layouts at a cold start, oldest first, so that the network can reach
 *     their nodes. It throws if the last has put another machine in this one's place
 * @param home the member's thread, which never blocks
 * @param aside for long computations
 * @param timeOfDay in milliseconds
 * @param random used only at home
 * @param cores those that it may use to answer readers
 */
public record MemberContext(
    Network network,
    List<String> members,
    List<String> replicaNodes,
    Layout firstLayout,
    Consumer<List<Layout>> locator,
    Scheduler home,
    Executor aside,
    LongSupplier timeOfDay,
    RandomGenerator random,
    Safeguards safeguards,
    int cores) {
  public String self() {
    return network.self();
  }

  public List<String> others() {
    return members.stream().filter(name -> !name.equals(self())).toList();
  }

  public int majority() {
    return members.size() / 2 + 1;
  }

  /**
   * Those of some gateways that can renew the members' leases. One that is also a member cannot: it
   * would be started anew along with that.
   */
  public List<String> lessorsAmong(List<String> gateways) {
    return safeguards.leaseMillis() == 0
        ? List.of()
        : gateways.stream().filter(gateway -> !members.contains(gateway)).toList();
  }

  /** A future with the given one's result. What depends on it runs at home. */
  public <T> CompletableFuture<T> atHome(CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, this::post);
  }

  /** Runs a task at home, after the one that is running there. */
  public void post(Runnable task) {
    home.afterMicros(0, task);
  }

  public HindsightException notReady(String why) {
    return new HindsightException(ErrorCode.NOT_READY, self() + " " + why);
  }
}

package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.protocol.Receipt;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.ledger.state.Standing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A member's watch for nodes that know more than the ledger, and for waived stores that come back.
 * The member may merely lag, so it only puts each case to the ledger, which decides in log order.
 */
final class Doubts {
  private final Witnesses witnesses;
  private final AppliedState machine;
  private final Function<Command, CompletableFuture<Receipt>> ledger;
  private final Map<Integer, RollCall> ofWaivedStores = new HashMap<>();
  private CompletableFuture<?> readmission = CompletableFuture.completedFuture(null);
  private int readmissions;
  private @Nullable CompletableFuture<Receipt> proceeding;
  private final Set<Object> open = ConcurrentHashMap.newKeySet();

  Doubts(
      Witnesses witnesses,
      AppliedState machine,
      Function<Command, CompletableFuture<Receipt>> ledger) {
    this.witnesses = witnesses;
    this.machine = machine;
    this.ledger = ledger;
  }

  /** Says whether the node seems to know more. For any thread. */
  boolean weigh(String node, Testimony testimony) {
    boolean more = machine.read(LedgerState::standing).lacks(node, testimony);
    if (more) {
      put(node, new Command.Objection(node, testimony));
    }
    return more;
  }

  private void put(Object subject, Command command) {
    if (machine.read(LedgerState::objector).isEmpty() && open.add(subject)) {
      ledger.apply(command).whenComplete((_, _) -> open.remove(subject));
    }
  }

  private CompletableFuture<Receipt> inquire(Standing standing, long stores) {
    return Inquest.of(witnesses, standing, stores).thenCompose(ledger);
  }

  /** One step towards letting the stores that are not waived go on. For the member's thread. */
  boolean mayProceed(Standing standing) {
    if (standing.waived() == 0) {
      return true;
    }
    if (proceeding == null || proceeding.isCompletedExceptionally()) {
      proceeding = inquire(standing, ~standing.waived());
    }
    return proceeding.state() == Future.State.SUCCESS
        && machine.index() >= proceeding.resultNow().index();
  }

  /** One step of the roll call of each waived store. For the member's thread. */
  void callWaivedStores() {
    boolean idle = readmission.isDone();
    List<Store> confirming = new ArrayList<>();
    Standing standing = machine.read(LedgerState::standing);
    ofWaivedStores.keySet().removeIf(store -> (standing.waived() >>> store & 1) == 0);
    for (Store store : standing.catalog().layout().stores()) {
      if ((standing.waived() & store.mask()) != 0) {
        RollCall call =
            ofWaivedStores.computeIfAbsent(store.id(), _ -> new RollCall(witnesses, List.of()));
        if (call.objection(standing, store.mask()) == null) {
          confirming.add(store);
        }
        call.objections(standing).forEach(objection -> put(objection.node(), objection));
      }
    }
    // One at a time, since each inquest must know the holds of the one before.
    if (idle && !confirming.isEmpty()) {
      readmission = inquire(standing, confirming.get(readmissions++ % confirming.size()).mask());
    }
  }
}

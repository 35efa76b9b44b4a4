package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.protocol.Receipt;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.ledger.state.Standing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * A member's watch for nodes that know more than the ledger, and for waived stores that come back.
 * The member may merely lag, so it only puts each case to the ledger, which decides in log order.
 */
final class Doubts {
  private final Witnesses witnesses;
  private final RaftMachine machine;
  private final Function<Command, CompletableFuture<Receipt>> ledger;
  private final Map<Integer, RollCall> ofWaivedStores = new HashMap<>();
  private final Set<Object> open = ConcurrentHashMap.newKeySet();

  Doubts(
      Witnesses witnesses,
      RaftMachine machine,
      Function<Command, CompletableFuture<Receipt>> ledger) {
    this.witnesses = witnesses;
    this.machine = machine;
    this.ledger = ledger;
  }

  /** Says whether the node seems to know more. For any thread. */
  boolean weigh(String node, Testimony testimony) {
    boolean more = machine.read(LedgerState::standing).lacks(testimony);
    if (more) {
      put(node, new Command.Objection(node, testimony));
    }
    return more;
  }

  private void put(Object subject, Command command) {
    if (machine.objector().isEmpty() && open.add(subject)) {
      ledger.apply(command).whenComplete((_, _) -> open.remove(subject));
    }
  }

  /** One step of the roll call of each waived store. For the member's thread. */
  void callWaivedStores() {
    Standing standing = machine.read(LedgerState::standing);
    ofWaivedStores.keySet().removeIf(store -> (standing.waived() >>> store & 1) == 0);
    for (Store store : standing.catalog().layout().stores()) {
      if ((standing.waived() & store.mask()) != 0) {
        RollCall call =
            ofWaivedStores.computeIfAbsent(store.id(), _ -> new RollCall(witnesses, List.of()));
        if (call.objection(standing, store.mask()) == null) {
          put(store, new Command.Readmit(store.id()));
        }
        call.objections(standing).forEach(objection -> put(objection.node(), objection));
      }
    }
  }
}

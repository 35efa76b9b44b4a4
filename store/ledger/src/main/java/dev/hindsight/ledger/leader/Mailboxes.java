package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNull;

import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Commits on their way to nodes that keep the log. No small write waits for those, only a query
 * that reads there. So under load a node that few queries read gets them in batches, if possible in
 * one packet with an entry, and is told to fetch what it needs sooner.
 */
final class Mailboxes {
  private static final long BATCH_MICROS = 600_000;

  /** A replica applies a batch on its event loop, and its next reader may have to wait for that. */
  private static final int MOST_ITEMS = 96;

  private static final int MOST_BYTES = 128 << 10;

  private static final class Mailbox {
    final String node;
    List<Delivery.Item> items = new ArrayList<>();
    long bytes;
    long sentMicros;
    boolean awaited;

    /** Whether the node has been told to expect batches. */
    boolean batched;

    Mailbox(String node) {
      this.node = node;
    }
  }

  private final Map<String, Mailbox> boxes = new LinkedHashMap<>();
  private final List<Mailbox> filled = new ArrayList<>();
  private final MemberContext context;
  private final LogReplicator replicator;
  private final GroupCommitWindow window;
  private long history;

  Mailboxes(MemberContext context, LogReplicator replicator, GroupCommitWindow window) {
    this.context = context;
    this.replicator = replicator;
    this.window = window;
  }

  /**
   * @param awaited whether its writer will ask the replicas to confirm it
   */
  void add(String node, long ofHistory, Delivery.Item item, boolean awaited) {
    history = ofHistory;
    Mailbox box = boxes.computeIfAbsent(node, Mailbox::new);
    if (box.items.isEmpty()) {
      filled.add(box);
    }
    box.items.add(item);
    box.bytes += item.carried().length;
    box.awaited |= awaited;
  }

  /**
   * @param nowMicros as {@link LogReplicator#advance} was given it
   */
  void advance(long nowMicros) {
    boolean loaded = window.isLoaded(nowMicros);
    filled.removeIf(
        box -> {
          KeeperProgress progress = replicator.cursor(box.node);
          boolean batched =
              loaded && progress != null && progress.response != null && !progress.response.read();
          if (batched && box.batched && mayWait(box, requireNonNull(progress), nowMicros)) {
            return false;
          }
          box.sentMicros = nowMicros;
          send(box, batched);
          return true;
        });
  }

  private static boolean mayWait(Mailbox box, KeeperProgress progress, long nowMicros) {
    // It waits a little longer for an entry to go with.
    long micros =
        BATCH_MICROS + (progress.sentMicros == nowMicros ? 0 : 2 * GroupCommitWindow.SLACK_MICROS);
    return !box.awaited
        && box.items.size() < MOST_ITEMS
        && box.bytes < MOST_BYTES
        && nowMicros - box.sentMicros < micros;
  }

  private void send(Mailbox box, boolean batched) {
    box.items.sort(Comparator.comparingLong(item -> item.link().version()));
    Delivery delivery =
        new Delivery(history, batched ? Delivery.Way.BATCHED : Delivery.Way.DIRECT, box.items);
    box.items = new ArrayList<>();
    box.bytes = 0;
    box.awaited = false;
    box.batched = batched;
    context
        .network()
        .tell(box.node, Service.KEEPER, delivery.encode(LedgerRequest.DELIVER.begin()).toBytes());
  }

  /** The next leader knows nothing of what waits here. */
  void close() {
    filled.forEach(box -> send(box, false));
    filled.clear();
  }
}

package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNull;

import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Setup;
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
  private final Setup setup;
  private final Shipping shipping;
  private final Tick tick;
  private long history;

  Mailboxes(Setup setup, Shipping shipping, Tick tick) {
    this.setup = setup;
    this.shipping = shipping;
    this.tick = tick;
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
   * @param nowMicros as {@link Shipping#advance} was given it
   */
  void advance(long nowMicros) {
    boolean loaded = tick.isLoaded(nowMicros);
    filled.removeIf(
        box -> {
          Cursor cursor = shipping.cursor(box.node);
          boolean batched = loaded && cursor != null && cursor.kept != null && !cursor.kept.read();
          if (batched && box.batched && mayWait(box, requireNonNull(cursor), nowMicros)) {
            return false;
          }
          box.sentMicros = nowMicros;
          send(box, batched);
          return true;
        });
  }

  private static boolean mayWait(Mailbox box, Cursor cursor, long nowMicros) {
    // It waits a little longer for an entry to go with.
    long micros = BATCH_MICROS + (cursor.sentMicros == nowMicros ? 0 : 2 * Tick.SLACK_MICROS);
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
    setup
        .network()
        .tell(box.node, Service.KEEPER, delivery.encode(LedgerRequest.DELIVER.begin()).toBytes());
  }

  /** The next leader knows nothing of what waits here. */
  void close() {
    filled.forEach(box -> send(box, false));
    filled.clear();
  }
}

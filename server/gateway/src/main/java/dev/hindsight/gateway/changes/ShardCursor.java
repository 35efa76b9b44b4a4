package dev.hindsight.gateway.changes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.storage.EncodedChange;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.LoggedChange;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One request's place in the commits of one shard. */
final class ShardCursor implements AutoCloseable {
  private static final int LONG_PAGE_BYTES = 1 << 20;

  private final ChangeReplicas replicas;
  private final Exchange exchange;
  private final Catalog catalog;
  private final Shard shard;
  private final MemoryAccount.Holding memory;
  private final long end;
  private final Deque<LoggedChange> page = new ArrayDeque<>();

  /** A page of commits, or of the head's quads. */
  private @Nullable PendingPage asked;

  private long reached;

  ShardCursor(
      ChangeReplicas replicas,
      Exchange exchange,
      Range range,
      Shard shard,
      MemoryAccount.Holding memory) {
    this.replicas = replicas;
    this.exchange = exchange;
    this.shard = shard;
    this.memory = memory;
    catalog = range.catalog();
    reached = range.since();
    end = Math.min(range.through(), catalog.lastCommit(shard.id()));
  }

  Shard shard() {
    return shard;
  }

  /** Asks for its next page, if it needs one. */
  void prefetch(int pageBytes) {
    if (page.isEmpty() && reached < end && asked == null) {
      asked =
          ask(
              new ReplicaRequest.ReadChanges(
                  catalog.timeline().name(),
                  reached,
                  end,
                  catalog.lastCommit(shard.id()),
                  pageBytes));
    }
  }

  /** Waits for what was {@linkplain #prefetch asked for}, and says whether it has a commit. */
  boolean awaitHead() {
    if (asked != null) {
      LoggedChange.Page next = LoggedChange.Page.decode(asked.await());
      close();
      take(next);
    }
    return !page.isEmpty();
  }

  /** The caller has made sure that there is room. */
  void take(LoggedChange.Page next) {
    memory.insist(memory.bytes() + next.changes().stream().mapToLong(LoggedChange::weight).sum());
    page.addAll(next.changes());
    reached = next.reached();
  }

  LoggedChange head() {
    return page.element();
  }

  void pop() {
    memory.add(-page.remove().weight());
  }

  /** Writes the quads that its head deletes, or those that it adds. */
  void write(boolean added, PatchAnswer answer) {
    LoggedChange logged = head();
    try (MemoryAccount.Holding index = exchange.memory().open()) {
      new EncodedChange(logged.change(), index)
          .forEachQuad(
              added,
              terms -> {
                // What it has from before a split is its sibling's too.
                if (logged.version() > shard.bornVersion() || shard.owns(terms[0].hash())) {
                  answer.quad(added, terms);
                }
              });
    }
    int first = added ? logged.subtracted() : logged.clears() ? LoggedChange.CLEARED : 0;
    for (int source = first;
        source < logged.subtracted() + (added ? logged.added() : 0);
        source++) {
      copy(source, added, answer);
    }
  }

  /** The replica reads the next page while this one is written, unless this one is long. */
  private void copy(int source, boolean added, PatchAnswer answer) {
    asked = askQuads(source, 0, 0);
    while (asked != null) {
      copyPage(asked, source, added, answer);
      Fiber.maybeYield();
    }
  }

  private void copyPage(PendingPage pending, int source, boolean added, PatchAnswer answer) {
    asked = null;
    try (pending) {
      LoggedChange.Quads quads = LoggedChange.Quads.decode(pending.await());
      if (quads.more() && quads.terms().length < LONG_PAGE_BYTES) {
        asked = askQuads(source, quads.edition(), quads.reached());
      }
      Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
      for (Decoder in = new Decoder(quads.terms()); in.hasMore(); ) {
        for (Slice term : terms) {
          in.termSlice(term);
        }
        answer.quad(added, terms);
      }
      if (quads.more() && asked == null) {
        asked = askQuads(source, quads.edition(), quads.reached());
      }
    }
  }

  private PendingPage askQuads(int source, long edition, long after) {
    return ask(
        new ReplicaRequest.ReadChangedQuads(
            catalog.timeline().name(), head().version(), source, edition, after));
  }

  private PendingPage ask(ReplicaRequest request) {
    return new PendingPage(exchange, () -> replicas.ask(catalog, shard.id(), request));
  }

  /** Gives up the page that it has asked for. */
  @Override
  public void close() {
    if (asked != null) {
      asked.close();
      asked = null;
    }
  }
}

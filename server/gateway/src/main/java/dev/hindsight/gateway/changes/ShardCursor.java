package dev.hindsight.gateway.changes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.LoggedChange;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request's place in the commits of one shard. */
final class ShardCursor {
  private final ChangeReplicas replicas;
  private final Exchange exchange;
  private final Catalog catalog;
  private final Shard shard;
  private final MemoryAccount.Holding memory;
  private final long end;
  private final Deque<LoggedChange> page = new ArrayDeque<>();
  private @Nullable CompletableFuture<byte[]> asked;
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
          replicas.ask(
              catalog,
              shard.id(),
              new ReplicaRequest.ReadChanges(
                  catalog.history().name(),
                  reached,
                  end,
                  catalog.lastCommit(shard.id()),
                  pageBytes));
    }
  }

  /** Waits for what was {@linkplain #prefetch asked for}, and says whether it has a commit. */
  boolean awaitHead() {
    if (asked != null) {
      take(LoggedChange.Page.decode(exchange.await(asked)));
      asked = null;
    }
    return !page.isEmpty();
  }

  void take(LoggedChange.Page next) {
    memory.add(next.changes().stream().mapToLong(LoggedChange::weight).sum());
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
  void write(ShardChange head, boolean added, PatchAnswer answer) {
    Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
    LoggedChange logged = head();
    for (Quad quad : added ? head.inserts() : head.deletes()) {
      // What it has from before a split is its sibling's too.
      if (logged.version() > shard.bornVersion() || shard.owns(quad.subject().hash())) {
        terms[0].set(quad.subject());
        terms[1].set(quad.predicate());
        terms[2].set(quad.object());
        terms[3].set(quad.graph());
        answer.quad(added, terms);
      }
    }
    int first = added ? logged.subtracted() : logged.clears() ? LoggedChange.CLEARED : 0;
    for (int source = first;
        source < logged.subtracted() + (added ? logged.added() : 0);
        source++) {
      copy(source, added, terms, answer);
    }
  }

  /** The replica reads the next page while this one is written. */
  private void copy(int source, boolean added, Slice[] terms, PatchAnswer answer) {
    for (CompletableFuture<byte[]> next = askQuads(source, 0, 0); next != null; ) {
      LoggedChange.Quads quads = LoggedChange.Quads.decode(exchange.await(next));
      next = quads.more() ? askQuads(source, quads.edition(), quads.reached()) : null;
      long bytes = 2L * quads.terms().length;
      memory.add(bytes);
      for (Decoder in = new Decoder(quads.terms()); in.hasMore(); ) {
        for (Slice term : terms) {
          in.termSlice(term);
        }
        answer.quad(added, terms);
      }
      memory.add(-bytes);
      Fiber.breathe();
    }
  }

  private CompletableFuture<byte[]> askQuads(int source, long edition, long after) {
    return replicas.ask(
        catalog,
        shard.id(),
        new ReplicaRequest.ReadChangedQuads(
            catalog.history().name(), head().version(), source, edition, after));
  }
}

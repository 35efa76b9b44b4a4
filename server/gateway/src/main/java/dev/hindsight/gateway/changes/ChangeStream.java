package dev.hindsight.gateway.changes;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.ReadScope;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Parameters;
import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.gateway.write.UploadedFiles;
import dev.hindsight.ledger.CommitNotes;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.LoggedChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Answers {@code GET /changes}. One serves a gateway. */
public final class ChangeStream {
  /**
   * The header by which a following backup names itself. It has saved all through {@code since}.
   */
  public static final String BACKUP = "Hindsight-Backup";

  private static final List<String> PARAMETERS =
      List.of(
          "since",
          "era",
          "clears",
          "missed-by",
          "put-back",
          "until",
          "store",
          "all-stores",
          "wait",
          "end-mark",
          "timeout");
  private static final long LONGEST_WAIT_MILLIS = 300_000;

  /** A reader who waits is answered no more often, so that each answer has many writes. */
  private static final long PACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** One who is so many versions behind is answered at once. */
  private static final long FAR_BEHIND = 4_096;

  private final LedgerClient ledger;
  private final ChangeReplicas replicas;
  private final FollowingBackups backups;
  private final RecentCommits recent = new RecentCommits();
  private final AtomicBoolean listening = new AtomicBoolean();

  public ChangeStream(Network network, LedgerClient ledger) {
    this.ledger = ledger;
    backups = new FollowingBackups(network);
    replicas = new ChangeReplicas(network, ledger);
  }

  public void serve(Call call) {
    Exchange exchange = call.exchange();

    Parameters given = call.parameters();
    given.allow(PARAMETERS);
    long since = version("since", given.required("since"));
    String last = given.one("until");
    long until = last == null ? Long.MAX_VALUE : version("until", last);
    if (until < since) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "'until' must not be below 'since'");
    }
    long waitMillis = Math.min(given.millis("wait", 0), LONGEST_WAIT_MILLIS);
    call.readWithin(new ReadScope(ReadScope.NEWEST, given.one("store")));
    call.enter(
        Admission.Kind.LIGHT, "GET " + exchange.target(), UploadedFiles.USUAL_TIMEOUT_MILLIS);

    Range first = range(call, since, until);
    backups.hear(exchange.header(BACKUP), first);
    if (waitMillis > 0 && since == first.catalog().version()) {
      call.backend().handover().requireCurrent(first.catalog());
    }
    recent.want();
    if (!listening.getAndSet(true)) {
      ledger.listen(recent);
    }
    if (waitMillis > 0
        && first.through() < until
        && (first.through() - since < FAR_BEHIND || first.shards().isEmpty())) {
      awaitWrite(exchange, first, Math.min(waitMillis, call.deadline().remainingMillis() / 2));
      call.renewCatalog();
    }
    call.carryThrough(() -> answer(call, range(call, since, until))).finish();
  }

  private static long version(String name, String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "'"
              + name
              + "' must be a number, as in the header "
              + (name.equals("era") ? PatchAnswer.ERA : Call.VERSION));
    }
    return Long.parseLong(text);
  }

  private static Range range(Call call, long since, long until) {
    if (call.parameters().flag("all-stores")) {
      call.rights().require(call.rights().read() == Rights.ALL, "read every store");
    }
    Catalog catalog = call.catalog();
    String era = call.parameters().one("era");
    if (era != null && !catalog.timeline().includes(version("era", era), since)) {
      throw new HindsightException(
          ErrorCode.VERSION_GONE,
          "version %d of era %s is not in this cluster's history: it is another cluster, or has lost writes"
              .formatted(since, era));
    }
    return new Range(
            catalog,
            since,
            Math.min(until, catalog.version()),
            stores(call, since),
            call.rights().read() == Rights.ALL)
        .checked();
  }

  /** To a reader from before its drop, a store that is named is gone, and not unknown. */
  private static long stores(Call call, long since) {
    Catalog catalog = call.catalog();
    for (Shard shard : catalog.layout().shards()) {
      Store store = catalog.layout().store(shard.store());
      if (shard.isDropped()
          && catalog.lastCommit(shard.id()) > since
          && store.name().equals(call.scope().store())
          && call.rights().canRead(store.id())) {
        return store.mask();
      }
    }
    return call.readStores();
  }

  /** It looks only at what the gateway hears anyway. */
  private void awaitWrite(Exchange exchange, Range range, long millis) {
    long endNanos = exchange.arrivalNanos() + TimeUnit.MILLISECONDS.toNanos(millis);
    for (long left; (left = endNanos - Time.nanos()) > 0 && !exchange.isDraining(); ) {
      Fiber.sleepNanos(Math.min(left, PACE_NANOS));
      exchange.check();
      recent.want();
      if (range.mayHaveNewsIn(requireNonNullElse(ledger.latest(), range.catalog()))) {
        return;
      }
    }
  }

  private PatchAnswer answer(Call call, Range range) {
    Exchange exchange = call.exchange();
    PatchAnswer answer =
        new PatchAnswer(
            exchange,
            range.through(),
            range.catalog().timeline().era(),
            Standby.keysEnded(range.catalog()));
    List<ShardCursor> cursors = new ArrayList<>();
    try (MemoryAccount.Holding pages = exchange.memory().open()) {
      Map<Integer, List<LoggedChange>> atHand = recent.of(range, pages);
      // From here on each cursor books its own.
      pages.resize(0);
      boolean hasRows = MissedQuads.narrow(call, ledger, range, answer, pages);
      for (Shard shard : hasRows ? range.shards() : List.<Shard>of()) {
        cursors.add(new ShardCursor(replicas, exchange, range, shard, pages));
        if (atHand.containsKey(shard.id())) {
          cursors.getLast().take(new LoggedChange.Page(range.through(), atHand.remove(shard.id())));
        }
      }
      Merger merger = new Merger(range, cursors, answer, exchange.parameters().flag("clears"));
      for (long reached = range.since(); reached < range.through(); ) {
        CommitNotes notes =
            exchange.await(
                ledger.notes(range.catalog().timeline().name(), reached, range.through()));
        long bytes = Headers.bytesFor(notes);
        pages.add(bytes);
        merger.write(notes);
        pages.add(-bytes);
        reached = notes.through();
      }
    } finally {
      cursors.forEach(ShardCursor::close);
    }
    return answer;
  }
}

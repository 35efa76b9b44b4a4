package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.protocol.Feed;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberGuard;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A member's {@link KeptLog} in one era, as Raft drives it. One thread at a time gives it entries;
 * any may read.
 */
public final class LogStateMachine {
  /** A keeper that is further behind copies the whole log. */
  public static final long RECENT_BYTES = 16 << 20;

  /** An entry that has been executed, and what each of its commands gave. */
  record Execution(
      Entry entry, long versionBefore, List<Command> commands, List<Outcome> outcomes) {}

  private final Feed feed = Feed.forReplay();
  private final AtomicLongArray held = new AtomicLongArray(Store.MAX_STORES);
  private final ConcurrentSkipListMap<Long, Entry> recent = new ConcurrentSkipListMap<>();

  /** By index, the version that each of the recent entries led to. */
  private final ConcurrentSkipListMap<Long, Long> versions = new ConcurrentSkipListMap<>();

  private final long mostRecentBytes;
  private final MemberGuard guard;

  /** Held while the state is read. Whoever changes the log holds the machine's own monitor. */
  private final Object readers = new Object();

  private KeptLog log = new KeptLog(LogOutline.EMPTY, new LedgerState(Layout.EMPTY));

  /** Not done while the state changes. It is replaced under the readers' lock. */
  private CompletableFuture<Boolean> execution = CompletableFuture.completedFuture(true);

  private long recentBytes;
  private long lastDue;
  private List<Long> markings = Collections.nCopies(Store.MAX_STORES, 0L);

  /** The roster of the catalog that was last looked at, which few entries change. */
  private Roster usualRoster = new Roster(Map.of());

  private @Nullable Catalog rostered;
  private volatile LogView view = look();
  private volatile Runnable onAdvance = () -> {};
  private volatile BiConsumer<Entry, List<Execution>> onCommit = (_, _) -> {};

  /** See {@link #RECENT_BYTES}. */
  public LogStateMachine(long mostRecentBytes, MemberGuard guard) {
    this.mostRecentBytes = mostRecentBytes;
    this.guard = guard;
  }

  /** Says which processes are the era's members. */
  public MemberGuard guard() {
    return guard;
  }

  public LogView view() {
    return view;
  }

  public Catalog catalog() {
    return view.catalog();
  }

  public Feed feed() {
    return feed;
  }

  /** The version up to which a store is known to hold the log. */
  public long held(int store) {
    return held.get(store);
  }

  public void noteHeld(int store, long version) {
    held.accumulateAndGet(store, version, Math::max);
  }

  void wakeReaders() {
    onAdvance.run();
  }

  public void onAdvance(Runnable task) {
    onAdvance = task;
  }

  /** It hears each entry, and those that its mark has had executed. */
  void onCommit(BiConsumer<Entry, List<Execution>> listener) {
    onCommit = listener;
  }

  /**
   * A wide commit takes a while, so a reader that meets an execution runs after it, on its thread.
   */
  public <T> CompletableFuture<T> read(Function<LedgerState, T> reader) {
    CompletableFuture<Boolean> running;
    synchronized (readers) {
      if (execution.isDone()) {
        return CompletableFuture.completedFuture(reader.apply(log.state()));
      }
      running = execution;
    }
    return running.thenCompose(_ -> read(reader));
  }

  /** False during an execution, which is followed by an {@linkplain #onAdvance advance}. */
  public boolean isNow(Predicate<LedgerState> test) {
    synchronized (readers) {
      return execution.isDone() && test.test(log.state());
    }
  }

  /** Goes on from what {@link #image} gave, here or on another member. */
  public synchronized void restore(List<byte[]> image) {
    KeptLog whole = KeptLog.of(image);
    synchronized (readers) {
      log = whole;
    }
    recent.clear();
    versions.clear();
    recentBytes = 0;
    lastDue = whole.outline().settled();
    markings = Collections.nCopies(Store.MAX_STORES, whole.outline().last().index());
    versions.put(whole.outline().settled(), whole.state().catalog().version());
    whole.unsettled().forEach(this::remember);
    publish();
  }

  /** It holds up entries, and no reader. */
  public synchronized List<byte[]> image() {
    return log.image();
  }

  /** Takes the next proposal that Raft has committed, and gives how many commands that executes. */
  public synchronized int commit(long term, Proposal content) {
    Entry entry = log.next(term, content);
    Recorder recorder = new Recorder();
    CompletableFuture<Boolean> running = new CompletableFuture<>();
    synchronized (readers) {
      execution = running;
    }
    try {
      log.append(entry, recorder);
    } finally {
      running.complete(true);
    }
    remember(entry);
    if (recorder.stores != 0) {
      List<Long> marked = new ArrayList<>(markings);
      Store.idsIn(recorder.stores).forEach(store -> marked.set(store, entry.index()));
      markings = marked;
    }
    publish();
    onCommit.accept(entry, recorder.executions);
    return recorder.commands;
  }

  private final class Recorder implements KeptLog.Observer {
    final List<Execution> executions = new ArrayList<>();
    int commands;
    long stores;

    @Override
    public void executed(
        Entry entry, Command command, Outcome outcome, Catalog before, Catalog after) {
      if (executions.isEmpty() || executions.getLast().entry != entry) {
        executions.add(
            new Execution(entry, before.version(), new ArrayList<>(), new ArrayList<>()));
      }
      commands++;
      executions.getLast().commands.add(command);
      executions.getLast().outcomes.add(outcome);
      Change change =
          switch (command) {
            case Command.Commit commit -> commit.record();
            case Command.Amend amend -> amend.change();
            default -> null;
          };
      if (change == null || !after.outages().equals(before.outages())) {
        // Readers cannot work out the rest, so they fetch the whole catalog.
        feed.skipTo(after.version());
      } else if (after.version() > before.version()) {
        feed.executed(after.version(), change);
      }
    }

    @Override
    public void finished(Entry entry, Catalog after) {
      versions.put(entry.index(), after.version());
      stores |= entry.content().stores();
    }
  }

  private void remember(Entry entry) {
    recent.put(entry.index(), entry);
    recentBytes += entry.weight();
    lastDue = entry.content().commands().length > 0 ? entry.index() : lastDue;
    while (recentBytes > mostRecentBytes && recent.firstKey() < log.outline().settled()) {
      Entry oldest = requireNonNull(recent.pollFirstEntry()).getValue();
      versions.headMap(oldest.index(), true).clear();
      recentBytes -= oldest.weight();
    }
  }

  private void publish() {
    feed.seal();
    view = look();
    feed.skipTo(catalog().version());
    onAdvance.run();
  }

  private LogView look() {
    Catalog catalog = log.state().catalog();
    Roster roster = rosterOf(catalog);
    long rosterEnd = Long.MAX_VALUE;
    long firstDue = Long.MAX_VALUE;
    long bytes = 0;
    for (Entry entry : log.unsettled()) {
      bytes += entry.weight();
      firstDue =
          entry.content().commands().length > 0 ? Math.min(firstDue, entry.index()) : firstDue;
      Command.Fork fork = KeptLog.forkIn(entry);
      if (fork != null) {
        roster = fork.roster();
        rosterEnd = entry.index();
      } else if (entry.content().reconfigures()) {
        rosterEnd = Math.min(rosterEnd, entry.index());
      }
    }
    return new LogView(
        log.outline(),
        catalog,
        log.state().membership(),
        roster,
        rosterEnd,
        firstDue,
        lastDue,
        markings,
        bytes);
  }

  private Roster rosterOf(Catalog catalog) {
    Catalog before = rostered;
    if (before == null
        || before.layout() != catalog.layout()
        || before.outages().waived() != catalog.outages().waived()) {
      usualRoster = Roster.of(catalog.layout(), catalog.outages().waived());
    }
    rostered = catalog;
    return usualRoster;
  }

  /** The first entries of a range, up to the size of a message. None if the first is forgotten. */
  List<Entry> entries(long after, long through) {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = after + 1; index <= through && bytes < LogPage.FULL_BYTES; index++) {
      Entry entry = recent.get(index);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      bytes += entry.weight();
    }
    return entries;
  }

  /** The mark of the entry at an index, or 0 if that is forgotten. */
  long markAt(long index) {
    Entry entry = recent.get(index);
    return entry == null ? 0 : entry.content().settled();
  }

  /** A version that the entries through an index have led to, or 0 if they are forgotten. */
  long versionAt(long index) {
    Map.Entry<Long, Long> executed = versions.floorEntry(index);
    return executed == null ? 0 : executed.getValue();
  }
}

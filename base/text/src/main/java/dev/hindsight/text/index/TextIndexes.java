package dev.hindsight.text.index;

import dev.hindsight.core.Folders;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The text indexes of one corpus, which follow from how it is searched. Each scope has an account,
 * in triples tested. Scans pay in until an index is built. From then on the scans that it saves pay
 * in, and its upkeep is taken out. For any thread.
 */
public final class TextIndexes {
  private static final Logger LOG = LoggerFactory.getLogger(TextIndexes.class);

  /** Fewer are tested in about the time of a look-up in an index. */
  private static final int LEAST_TRIPLES = 256;

  /** One search may be the only one. After a second, more are likely. */
  private static final double SCANS_BEFORE_BUILD = 1.5;

  /** Indexing a term costs about as much as testing so many. */
  private static final int TESTS_PER_WRITE = 10;

  /** Past searches vouch for no more upkeep than so many scans cost. */
  private static final int MOST_SAVED_SCANS = 1_000;

  /** What an index is taken to need for a triple, until one has been built. */
  private static final int USUAL_BYTES = 20;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A segment of rare words takes up to eight times its text. */
  private static final int MOST_HEAP_TEXT_BYTES = (int) Math.min(4 << 20, HEAP_BYTES / 256);

  /** Each keeps about 100 KiB in the heap, even if its segments lie outside. */
  private static final long MOST_INDEXES = HEAP_BYTES >> 21;

  private static final long UNUSED_NANOS = TimeUnit.HOURS.toNanos(24);
  private static final long AWAITED_SECONDS = 10;
  private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * All indexes together.
   *
   * @param searches how many patterns they have served
   */
  public record Totals(long ready, long building, long terms, long bytes, long searches) {
    public static final Totals NONE = new Totals(0, 0, 0, 0, 0);

    public Map<String, Number> metrics() {
      return Map.of(
          "hindsight_text_indexes", ready,
          "hindsight_text_indexes_building", building,
          "hindsight_text_index_terms", terms,
          "hindsight_text_index_bytes", bytes,
          "hindsight_text_index_searches_total", searches);
    }
  }

  private static final class Account {
    final LongAdder tested = new LongAdder();
    final LongAdder served = new LongAdder();
    volatile @Nullable TextIndex index;

    // Under the lock.
    long balance;
    long usedNanos = ScaledTime.nanos();
    long restUntilNanos = usedNanos;
    double bytesEach = USUAL_BYTES;
    long expectedBytes;

    long bytes() {
      TextIndex own = index;
      return own == null ? 0 : own.isReady() ? own.bytes() : Math.max(own.bytes(), expectedBytes);
    }
  }

  private final Corpus corpus;
  private final Map<IndexScope, Account> accounts = new ConcurrentHashMap<>();
  private final LongAdder searches = new LongAdder();
  private final Set<TextIndex> unreclaimed = ConcurrentHashMap.newKeySet();
  private final Semaphore heapText = new Semaphore(MOST_HEAP_TEXT_BYTES);
  private boolean stopped;

  public TextIndexes(Corpus corpus) {
    this.corpus = corpus;
  }

  /** What hears of the triples whose objects a search had to test, for want of an index. */
  public LongConsumer testsOf(IndexScope scope) {
    return account(scope).tested::add;
  }

  /** Has the next review build an index, as scans would. */
  public void expectSearches(IndexScope scope) {
    account(scope).tested.add((long) Math.ceil(SCANS_BEFORE_BUILD) * corpus.triples(scope));
  }

  /** Hears that an index took the place of a scan, and whether the metrics should show it. */
  public void served(IndexScope scope, boolean counts) {
    account(scope).served.increment();
    searches.add(counts ? 1 : 0);
  }

  private Account account(IndexScope scope) {
    return accounts.computeIfAbsent(scope, _ -> new Account());
  }

  /** For a reader at an applied version, who closes it. Null if there is none. */
  public @Nullable IndexSnapshot snapshot(IndexScope scope, long version) {
    Account account = accounts.get(scope);
    TextIndex index = account == null ? null : account.index;
    return index == null ? null : index.snapshot(version);
  }

  /** The scopes that have an index, or are getting one. */
  public List<IndexScope> scopes() {
    return accounts.keySet().stream().filter(each -> account(each).index != null).toList();
  }

  /**
   * Drops the indexes that do not pay or fit, and begins those that would. Call it often, on a
   * thread that may block.
   *
   * @param roomBytes what all of them may take
   * @param folder for them alone
   * @return the end of the builds that it began
   */
  public synchronized CompletableFuture<Void> review(
      long roomBytes, Path folder, Executor threads) {
    accounts.forEach(this::settle);
    shrinkTo(roomBytes);
    List<CompletableFuture<?>> builds = new ArrayList<>();
    accounts.forEach(
        (scope, account) -> {
          // One at a time, since each takes a core and some heap.
          if (isDue(scope, account, roomBytes) && totals().building == 0 && prepare(folder)) {
            TextIndex index = begin(scope, folder, threads);
            builds.add(CompletableFuture.runAsync(() -> build(index), threads));
          }
        });
    return CompletableFuture.allOf(builds.toArray(CompletableFuture[]::new));
  }

  private TextIndex begin(IndexScope scope, Path folder, Executor threads) {
    TextIndex index = new TextIndex(corpus, scope, folder, heapText, threads);
    account(scope).index = index;
    account(scope).balance = MOST_SAVED_SCANS * corpus.triples(scope) / 2;
    unreclaimed.add(index);
    return index;
  }

  /**
   * Makes a folder hold its indexes as they are now, and no others. One thread at a time, which
   * keeps the corpus open. It blocks.
   */
  public void save(Path folder) throws IOException {
    Map<IndexScope, List<Segment>> held = new HashMap<>();
    accounts.forEach(
        (scope, account) -> {
          TextIndex index = account.index;
          if (index != null) {
            held.put(scope, index.hold());
          }
        });
    try {
      new SavedIndexes(folder).replaceWith(held, corpus);
    } finally {
      held.values().forEach(segments -> segments.forEach(Segment::release));
    }
  }

  /**
   * Takes back what was {@linkplain #save saved}, before any review, and indexes what that lacks.
   * It blocks, but leaves that to the threads if it takes long.
   */
  public synchronized void restore(Path folder, Executor threads) throws IOException {
    Map<IndexScope, List<Path>> saved = new SavedIndexes(folder).list();
    Path scratch = folder.resolve("scratch");
    if (saved.isEmpty() || !prepare(scratch)) {
      return;
    }
    CompletableFuture<Void> builds = CompletableFuture.completedFuture(null);
    for (var each : saved.entrySet()) {
      if (corpus.triples(each.getKey()) >= LEAST_TRIPLES) {
        TextIndex index = begin(each.getKey(), scratch, threads);
        index.restore(each.getValue());
        builds = builds.thenRunAsync(() -> build(index), threads);
      }
    }
    builds.copy().completeOnTimeout(null, AWAITED_SECONDS, TimeUnit.SECONDS).join();
  }

  private void settle(IndexScope scope, Account account) {
    long triples = Math.max(LEAST_TRIPLES, corpus.triples(scope));
    long tested = account.tested.sumThenReset();
    TextIndex index = account.index;
    long income = index == null ? tested : account.served.sumThenReset() * triples;
    long upkeep = index == null ? 0 : TESTS_PER_WRITE * index.takeWritten();
    account.usedNanos = income > 0 ? ScaledTime.nanos() : account.usedNanos;
    account.balance =
        ScaledTime.nanos() - account.usedNanos > UNUSED_NANOS
            ? 0
            : Math.min(MOST_SAVED_SCANS * triples, account.balance + income - upkeep);
    if (index == null) {
      return;
    }
    if (index.isDropped() || account.balance <= 0) {
      drop(account, "it has failed, or does not pay");
    } else if (index.size() > 3 * triples) {
      long balance = account.balance;
      drop(account, "most of its terms are gone");
      account.balance = balance;
      account.restUntilNanos = ScaledTime.nanos();
    } else if (index.isReady()) {
      account.bytesEach = (double) index.bytes() / triples;
    }
  }

  private boolean isDue(IndexScope scope, Account account, long roomBytes) {
    if (stopped || account.index != null || ScaledTime.nanos() - account.restUntilNanos < 0) {
      return false;
    }
    long triples = corpus.triples(scope);
    account.expectedBytes = (long) (account.bytesEach * triples);
    return triples >= LEAST_TRIPLES
        && unreclaimed.size() < MOST_INDEXES
        && account.balance >= SCANS_BEFORE_BUILD * triples
        && plannedBytes() + account.expectedBytes <= roomBytes;
  }

  /** It removes what a process left that was killed while it wrote. */
  private boolean prepare(Path folder) {
    try {
      if (unreclaimed.isEmpty()) {
        Folders.delete(folder);
      }
      Files.createDirectories(folder);
      return true;
    } catch (IOException failure) {
      LOG.debug("No text index can be written: {}", failure.toString());
      return false;
    }
  }

  private static void build(TextIndex index) {
    long start = Time.nanos();
    index.build();
    if (index.isReady()) {
      LOG.info(
          "A text index of {} terms and {} MiB was built in {} ms",
          index.size(),
          index.bytes() >> 20,
          TimeUnit.NANOSECONDS.toMillis(Time.nanos() - start));
    }
  }

  /** Drops those that were used longest ago, until the rest take no more than so much. */
  public synchronized void shrinkTo(long roomBytes) {
    List<Account> all = new ArrayList<>(accounts.values());
    all.sort(Comparator.comparingLong(account -> account.usedNanos));
    for (int at = 0; at < all.size() && plannedBytes() > Math.max(0, roomBytes); at++) {
      drop(all.get(at), "its memory is needed");
    }
    reclaim();
  }

  private long plannedBytes() {
    return accounts.values().stream().mapToLong(Account::bytes).sum();
  }

  private static void drop(Account account, String why) {
    TextIndex index = account.index;
    if (index != null) {
      LOG.info("A text index of {} terms is dropped: {}", index.size(), why);
      index.drop();
      account.index = null;
      account.balance = 0;
      account.restUntilNanos = ScaledTime.nanos() + REST_NANOS;
    }
  }

  /** Frees the memory that no snapshot needs any more. */
  public void reclaim() {
    unreclaimed.removeIf(TextIndex::reclaim);
  }

  /** Drops all, for good. */
  public synchronized void stop() {
    stopped = true;
    unreclaimed.forEach(TextIndex::drop);
  }

  public Totals totals() {
    List<TextIndex> all = List.copyOf(unreclaimed);
    return new Totals(
        all.stream().filter(TextIndex::isReady).count(),
        all.stream().filter(index -> !index.isReady() && !index.isDropped()).count(),
        all.stream().filter(TextIndex::isReady).mapToLong(TextIndex::size).sum(),
        all.stream().mapToLong(TextIndex::bytes).sum(),
        searches.sum());
  }
}

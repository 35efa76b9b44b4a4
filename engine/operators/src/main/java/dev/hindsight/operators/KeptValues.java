package dev.hindsight.operators;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Terms;
import dev.hindsight.core.Time;
import dev.hindsight.functions.TermValues;
import dev.hindsight.quads.ShardView.SortedTerms;
import java.lang.ref.WeakReference;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TermValues}, {@link TermCodes} and {@link FilterVerdicts} of each dictionary, for as
 * long as that is in use and memory allows.
 */
final class KeptValues implements MemoryAccount.Cache {
  static final KeptValues PROCESS = new KeptValues(MemoryAccount.PROCESS);

  /** They take at most one part in so many of the account. */
  private static final int PARTS = 8;

  /** Once full, they start afresh this often, or one old scan could keep its room for ever. */
  private static final long LEAST_LIFE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final MemoryAccount account;
  private final AtomicLong bytes = new AtomicLong();
  private final Cache<SortedTerms, Kept> byDictionary =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .removalListener(KeptValues::drop)
          .build();

  /** A gateway has one dictionary, and so spares itself the map. */
  private volatile @Nullable Kept latest;

  private volatile boolean full;
  private volatile long shedNanos = Time.nanos();

  KeptValues(MemoryAccount account) {
    this.account = account;
    account.include(this);
  }

  /** The terms are those of any view with this dictionary. */
  TermValues of(SortedTerms dictionary, Terms terms) {
    return kept(dictionary, terms).values;
  }

  TermCodes codesOf(SortedTerms dictionary, Terms terms) {
    return kept(dictionary, terms).codes;
  }

  FilterVerdicts.Recent verdictsOf(SortedTerms dictionary, Terms terms) {
    return kept(dictionary, terms).verdicts;
  }

  private Kept kept(SortedTerms dictionary, Terms terms) {
    if (full && Time.nanos() - shedNanos > LEAST_LIFE_NANOS) {
      shed(bytes());
    }
    Kept kept = latest;
    if (kept == null || kept.dropped || !kept.dictionary.refersTo(dictionary)) {
      kept = byDictionary.get(dictionary, _ -> new Kept(dictionary, terms));
      latest = kept;
    }
    return kept;
  }

  @Override
  public long bytes() {
    return bytes.get();
  }

  @Override
  public void shed(long wanted) {
    full = false;
    shedNanos = Time.nanos();
    byDictionary.invalidateAll();
    latest = null;
  }

  private static void drop(
      @Nullable SortedTerms dictionary, @Nullable Kept kept, RemovalCause cause) {
    if (kept != null) {
      kept.drop();
    }
  }

  private final class Kept {
    final TermValues values;
    final TermCodes codes;
    final FilterVerdicts.Recent verdicts;

    private final WeakReference<SortedTerms> dictionary;
    private long ownBytes;
    private volatile boolean dropped;

    Kept(SortedTerms of, Terms terms) {
      dictionary = new WeakReference<>(of);
      values = new TermValues(terms, this::mayGrow);
      codes = new TermCodes(of.count(), this::mayGrow);
      verdicts = new FilterVerdicts.Recent(of.count(), this::mayGrow);
    }

    private boolean mayGrow(long more) {
      if (dropped || full) {
        return false;
      }
      if (bytes.get() + more > Math.min(account.limitBytes() / PARTS, account.roomBytes())) {
        full = true;
        return false;
      }
      return book(more);
    }

    private synchronized boolean book(long more) {
      if (!dropped) {
        ownBytes += more;
        bytes.addAndGet(more);
      }
      return !dropped;
    }

    synchronized void drop() {
      book(-ownBytes);
      dropped = true;
    }
  }
}

package dev.hindsight.core;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the heap that clients make a process hold. Whatever grows with a request has a {@link
 * Holding}, and moves to disk or is refused when that may not grow. For any thread.
 *
 * <p>Caches give way before anything is refused. The last ninth is kept for small holdings, so that
 * large requests cannot shut out ordinary ones.
 */
public final class MemoryAccount {
  /**
   * The rest of the heap is for the collector, for arrays as they grow, and for the node itself.
   */
  public static final MemoryAccount PROCESS =
      new MemoryAccount(Runtime.getRuntime().maxMemory() / 16 * 9);

  private static final long SMALL_BYTES = 1 << 20;

  /** A smaller change is not booked, so most requests never touch what threads share. */
  private static final long STEP_BYTES = 16 << 10;

  /** Memory that can be given up at any time. */
  public interface Cache {
    /** It is asked often, so it must not wait. */
    long bytes();

    /** Drops about this much. */
    void shed(long bytes);
  }

  private final @Nullable MemoryAccount whole;
  private final long limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final List<WeakReference<Cache>> caches = new CopyOnWriteArrayList<>();

  public MemoryAccount(long limitBytes) {
    this(null, limitBytes);
  }

  private MemoryAccount(@Nullable MemoryAccount whole, long limitBytes) {
    this.whole = whole;
    this.limitBytes = limitBytes;
  }

  /**
   * A part of this account, for one kind of work. Its own limit binds only large holdings, and only
   * while there are several.
   */
  public MemoryAccount share(long mostBytes) {
    return new MemoryAccount(this, mostBytes);
  }

  public Holding open() {
    return new Holding();
  }

  /** Counts a cache for as long as something else refers to it. */
  public void include(Cache cache) {
    caches.removeIf(known -> known.refersTo(null));
    caches.add(new WeakReference<>(cache));
  }

  /** Without caches. */
  public long heldBytes() {
    return heldBytes.get();
  }

  public long limitBytes() {
    return limitBytes;
  }

  /** Whether work that can move to disk should do so now, while there is still room for that. */
  public boolean isShort() {
    return heldBytes.get() > limitBytes / 9 * 5 || (whole != null && whole.isShort());
  }

  /** What caches may still take. */
  public long spareBytes() {
    return limitFor(Long.MAX_VALUE) - heldBytes.get() - cachedBytes();
  }

  /** Whether an array of this size can be made while the one that it replaces is still held. */
  public boolean canCopyInto(long bytes) {
    return whole != null ? whole.canCopyInto(bytes) : fits(heldBytes.get() + bytes, ceiling());
  }

  public static HindsightException spent() {
    return new HindsightException(ErrorCode.OVERLOADED, "other requests hold this node's memory");
  }

  private long ceiling() {
    return limitBytes + Math.min(limitBytes / 3, Long.MAX_VALUE - limitBytes);
  }

  private long limitFor(long holdingBytes) {
    return holdingBytes <= SMALL_BYTES ? limitBytes : limitBytes - limitBytes / 9;
  }

  private boolean take(long more, long holdingBytes) {
    long total = heldBytes.addAndGet(more);
    boolean granted =
        whole == null
            ? fits(total, limitFor(holdingBytes))
            : (total <= limitBytes
                    || holdingBytes <= SMALL_BYTES
                    || total - holdingBytes <= SMALL_BYTES)
                && whole.take(more, holdingBytes);
    if (!granted) {
      heldBytes.addAndGet(-more);
    }
    return granted;
  }

  private boolean fits(long total, long most) {
    if (total > most) {
      return false;
    }
    for (WeakReference<Cache> known : caches) {
      long excess = total + cachedBytes() - most;
      if (excess <= 0) {
        break;
      }
      Cache cache = known.get();
      if (cache != null) {
        cache.shed(excess);
      }
    }
    return true;
  }

  private long cachedBytes() {
    long bytes = 0;
    for (WeakReference<Cache> known : caches) {
      Cache cache = known.get();
      bytes += cache == null ? 0 : cache.bytes();
    }
    return bytes;
  }

  private void book(long change) {
    long total = heldBytes.addAndGet(change);
    if (whole != null) {
      whole.book(change);
    } else if (change > 0) {
      fits(Math.min(total, limitBytes), limitBytes);
    }
  }

  /** What one piece of work holds. For one thread at a time. It may be used again once closed. */
  public final class Holding implements AutoCloseable {
    private long bytes;
    private long bookedBytes;

    private Holding() {}

    public MemoryAccount account() {
      return MemoryAccount.this;
    }

    public long bytes() {
      return bytes;
    }

    /** Holds this much from now on, or changes nothing and says false. Shrinking never fails. */
    public boolean tryResize(long wanted) {
      long more = wanted - bookedBytes;
      if (more > STEP_BYTES) {
        if (!take(more, wanted)) {
          return false;
        }
        bookedBytes = wanted;
      }
      insist(wanted);
      return true;
    }

    /** The same, failing as {@code OVERLOADED}. */
    public void resize(long wanted) {
      if (!tryResize(wanted)) {
        throw spent();
      }
    }

    public void add(long more) {
      resize(bytes + more);
    }

    /** For what cannot be refused, such as a write that was committed. Others then get less. */
    public void insist(long wanted) {
      bytes = wanted;
      if (Math.abs(wanted - bookedBytes) > STEP_BYTES || (wanted == 0 && bookedBytes != 0)) {
        book(wanted - bookedBytes);
        bookedBytes = wanted;
      }
    }

    @Override
    public void close() {
      insist(0);
    }
  }
}

package dev.hindsight.core;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Adds up the heap that clients make a process hold. Whatever grows with a request has a {@link
 * Holding}, and moves to disk or is refused when that may not grow. For any thread.
 *
 * <p>Caches give way before anything is refused. The last ninth is kept for small owners, so that
 * large requests cannot shut out ordinary ones. An owner that has the process almost to itself may
 * pass the limit by a quarter.
 */
public sealed class MemoryAccount permits MemoryAccount.Share, RequestMemory {
  /**
   * The rest of the heap is for the collector, for arrays as they grow, and for the node itself.
   */
  public static final MemoryAccount PROCESS =
      new MemoryAccount(Runtime.getRuntime().maxMemory() / 16 * 9);

  static final long SMALL_BYTES = 1 << 20;

  /** A smaller change is not booked, so most requests never touch what threads share. */
  private static final long STEP_BYTES = 16 << 10;

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MOST_PAUSES = 400;

  /** Memory that can be given up at any time. */
  public interface Cache {
    /** It is asked often, so it must not wait. */
    long bytes();

    /** Drops about this much. */
    void shed(long bytes);
  }

  /**
   * This process had no room. An operator that can moves to disk. The same failure of another node
   * arrives as a plain one.
   */
  public static final class Spent extends OutOfRoom {
    private Spent() {
      super("other requests hold this node's memory");
    }

    @Override
    public boolean isOver() {
      return true;
    }
  }

  /** The account of the whole process. */
  final MemoryAccount root;

  final AtomicLong held = new AtomicLong();

  /** Of the root: the part that will come back without any client's help. */
  final AtomicLong passing = new AtomicLong();

  private final long limitBytes;
  private final List<WeakReference<Cache>> caches;

  /** What lone or urgent owners hold past the limit of large ones. Small ones do not pay for it. */
  private volatile long overdraftBytes;

  public MemoryAccount(long limitBytes) {
    root = this;
    this.limitBytes = limitBytes;
    caches = new CopyOnWriteArrayList<>();
  }

  MemoryAccount(MemoryAccount whole, long limitBytes) {
    root = whole.root;
    this.limitBytes = limitBytes;
    caches = List.of();
  }

  /**
   * A part of this account, for one kind of work. Its own limit binds only large holdings, and only
   * while there are several.
   */
  public final MemoryAccount share(long mostBytes) {
    return new Share(this, mostBytes);
  }

  public final Holding open() {
    return new Holding(STEP_BYTES);
  }

  /** For things so many that even a few bytes of each must be booked. */
  public final Holding openExact() {
    return new Holding(0);
  }

  /** Counts a cache for as long as something else refers to it. The latest gives way first. */
  public final void include(Cache cache) {
    root.caches.removeIf(known -> known.refersTo(null));
    root.caches.addFirst(new WeakReference<>(cache));
  }

  /** Without caches. */
  public final long heldBytes() {
    return held.get();
  }

  public final long limitBytes() {
    return limitBytes;
  }

  /** Whether work that can move to disk should do so now, while there is still room for that. */
  public boolean isShort() {
    return root.held.get() > root.limitBytes / 9 * 5;
  }

  /** What large owners may still take, as far as the whole process goes. */
  public final long roomBytes() {
    return root.largeLimit() - root.held.get();
  }

  /** Has caches give up what the process cannot spare. */
  public final void trimCaches() {
    root.shedTo(roomBytes());
  }

  /** Whether an array of this size can be made while the one that it replaces is still held. */
  public final boolean canCopyInto(long bytes) {
    return root.fits(root.held.get() + bytes, root.limitBytes / 3 * 4);
  }

  public static HindsightException spent() {
    return new Spent();
  }

  final long largeLimit() {
    return limitBytes - limitBytes / 9;
  }

  private long loneLimit() {
    return limitBytes / 4 * 5;
  }

  /** Books more if there is room, for an owner that will then hold so much. */
  boolean take(long more, long ownerBytes) {
    long total = held.addAndGet(more);
    if (ownerBytes <= SMALL_BYTES
        ? fits(total - overdraftBytes, limitBytes)
        : fits(total, largeLimit())) {
      return true;
    }
    return overdrawIf(
        total - ownerBytes <= limitBytes / 8 && ownerBytes <= loneLimit(), more, total);
  }

  /** Books a little past the limit, for work that can no longer be refused cleanly. */
  final boolean takeUrgently(long more) {
    long total = held.addAndGet(more);
    return overdrawIf(total <= limitBytes / 8 * 9, more, total);
  }

  private boolean overdrawIf(boolean allowed, long more, long total) {
    if (allowed) {
      shedTo(0);
      overdraftBytes = Math.max(0, total - largeLimit());
    } else {
      held.addAndGet(-more);
    }
    return allowed;
  }

  /** Books a change that cannot be refused. */
  void book(long change) {
    long total = held.addAndGet(change);
    if (change > 0) {
      shedTo(limitBytes - total);
    } else if (overdraftBytes > 0) {
      overdraftBytes = Math.max(0, Math.min(overdraftBytes, total - largeLimit()));
    }
  }

  /** The failure for an owner that was denied this much in all. */
  HindsightException refusal(long ownerBytes) {
    return ownerBytes <= root.loneLimit()
        ? spent()
        : new HindsightException(
            ErrorCode.MEMORY_LIMIT,
            "the request needs more than %d MiB of memory".formatted(root.loneLimit() >> 20));
  }

  private boolean fits(long total, long most) {
    if (total <= most) {
      shedTo(most - total);
    }
    return total <= most;
  }

  private void shedTo(long roomBytes) {
    long excess = cachedBytes() - Math.max(0, roomBytes);
    for (WeakReference<Cache> known : caches) {
      Cache cache = excess > 0 ? known.get() : null;
      if (cache != null) {
        cache.shed(excess);
        excess = cachedBytes() - Math.max(0, roomBytes);
      }
    }
  }

  private long cachedBytes() {
    long bytes = 0;
    for (WeakReference<Cache> known : caches) {
      Cache cache = known.get();
      bytes += cache == null ? 0 : cache.bytes();
    }
    return bytes;
  }

  static final class Share extends MemoryAccount {
    private final MemoryAccount whole;

    Share(MemoryAccount whole, long limitBytes) {
      super(whole, limitBytes);
      this.whole = whole;
    }

    @Override
    public boolean isShort() {
      return held.get() > limitBytes() / 9 * 5 || whole.isShort();
    }

    @Override
    boolean take(long more, long ownerBytes) {
      long total = held.addAndGet(more);
      boolean granted =
          (total <= limitBytes() || Math.min(ownerBytes, total - ownerBytes) <= SMALL_BYTES)
              && whole.take(more, ownerBytes);
      if (!granted) {
        held.addAndGet(-more);
      }
      return granted;
    }

    @Override
    void book(long change) {
      held.addAndGet(change);
      whole.book(change);
    }
  }

  /** What one piece of work holds. For one thread at a time. It may be used again once closed. */
  public final class Holding implements AutoCloseable {
    private final long stepBytes;
    private long bytes;
    private long bookedBytes;

    private Holding(long stepBytes) {
      this.stepBytes = stepBytes;
    }

    public MemoryAccount account() {
      return MemoryAccount.this;
    }

    public long bytes() {
      return bytes;
    }

    /** Holds this much from now on, or changes nothing and says false. Shrinking never fails. */
    public boolean tryResize(long wanted) {
      long more = wanted - bookedBytes;
      if (more > stepBytes) {
        if (!take(more, wanted)) {
          return false;
        }
        bookedBytes = wanted;
      }
      insist(wanted);
      return true;
    }

    /**
     * Holds this much from now on, or fails as {@code OVERLOADED}, or as {@code MEMORY_LIMIT} if it
     * can never fit.
     */
    public void resize(long wanted) {
      if (!tryResize(wanted)) {
        throw refusalOf(wanted);
      }
    }

    /** The failure for a size that {@link #tryResize} has denied. */
    public HindsightException refusalOf(long wanted) {
      return refusal(Math.max(wanted, ownerBytes() + wanted - bookedBytes));
    }

    /**
     * Holds this much from now on, after waiting up to 20 s for room. It blocks, so it is not for
     * an event loop.
     */
    public void resizePatiently(long wanted) {
      for (int pause = 0;
          pause < MOST_PAUSES && wanted <= root.loneLimit() && !tryResize(wanted);
          pause++) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
      resize(wanted);
    }

    private long ownerBytes() {
      return account() instanceof RequestMemory request ? request.heldBytes() : bookedBytes;
    }

    public void add(long more) {
      resize(bytes + more);
    }

    /** For what cannot be refused, such as a write that was committed. Others then get less. */
    public void insist(long wanted) {
      bytes = wanted;
      if (Math.abs(wanted - bookedBytes) > stepBytes || (wanted == 0 && bookedBytes != 0)) {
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

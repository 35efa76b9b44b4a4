package dev.hindsight.core;

import java.util.ArrayDeque;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Buffers that each thread keeps for its next piece of work. A used buffer has already grown, and
 * is probably still in the processor's cache. One that is never given back is simply collected.
 */
public final class ThreadLocalBuffers<T> {
  private static final int MAX_KEPT = 32;

  @SuppressWarnings("ThreadLocalUsage") // Each instance is held in a static field.
  private final ThreadLocal<ArrayDeque<T>> kept = ThreadLocal.withInitial(ArrayDeque::new);

  private final int mostKept;
  private final Supplier<T> maker;
  private final Predicate<T> recycler;

  /** The recycler empties a buffer, or returns false if it has grown too large to keep. */
  public ThreadLocalBuffers(Supplier<T> maker, Predicate<T> recycler) {
    this(MAX_KEPT, maker, recycler);
  }

  /** For buffers so large that only a few may be kept, since no account is charged for them. */
  public ThreadLocalBuffers(int mostKept, Supplier<T> maker, Predicate<T> recycler) {
    this.mostKept = mostKept;
    this.maker = maker;
    this.recycler = recycler;
  }

  public T borrow() {
    T spare = kept.get().pollLast();
    return spare != null ? spare : maker.get();
  }

  /** The caller must not use the buffer again. */
  public void giveBack(T buffer) {
    ArrayDeque<T> own = kept.get();
    if (own.size() < mostKept && recycler.test(buffer)) {
      own.addLast(buffer);
    }
  }
}

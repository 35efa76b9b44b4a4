package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Sealed layers, which are the state at one version, and a delta with the changes since. It holds
 * its segments until its own last holder releases it.
 */
final class Generation {
  final long sealedVersion;
  final Stack sealed;
  final Delta delta;

  private final Link deltaLink;
  private final AtomicInteger holders = new AtomicInteger(1);

  /** The delta's commits whose terms are linked. Writing this publishes them. */
  private volatile int published;

  /** For the thread that may write the delta. The caller is the one holder. */
  Generation(long sealedVersion, Stack sealed, Delta delta) {
    this.sealedVersion = sealedVersion;
    this.sealed = sealed;
    this.delta = delta;
    published = delta.commits();
    deltaLink = Link.of(sealed, delta.at(Long.MAX_VALUE, published), delta.termCapacity());
    forEachSegment(Segment::retain);
  }

  void commit(long version) {
    deltaLink.extend(sealed, delta.commit(version));
    published = delta.commits();
  }

  Stack at(long version) {
    Layer recent = delta.at(version, published);
    return recent.termCount() == 0 ? sealed : sealed.plus(recent, deltaLink);
  }

  /** Fails only if every holder has let go. */
  boolean tryRetain() {
    return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  void release() {
    if (holders.decrementAndGet() == 0) {
      forEachSegment(Segment::release);
    }
  }

  private void forEachSegment(Consumer<Segment> action) {
    for (Layer layer : sealed.layers) {
      if (layer instanceof Segment segment) {
        action.accept(segment);
      }
    }
  }

  /** A view that takes over one hold. */
  ShardView view(long version) {
    return new View(at(version));
  }

  private final class View implements ShardView {
    private final Stack stack;
    private final Slice scratch = new Slice();
    private boolean closed;

    /** Keeps the compiler from dropping the reads that only warm the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    View(Stack stack) {
      this.stack = stack;
    }

    @Override
    public int find(byte[] array, int offset, int length) {
      return stack.find(array, offset, length, scratch);
    }

    @Override
    public void read(int id, Slice into) {
      stack.read(id, into);
    }

    @Override
    public void warmFinds(long[] hashes, int count) {
      if (stack.largest() != null) {
        touched += stack.largest().dictionary.warmFinds(hashes, count);
      }
    }

    @Override
    public void warmReads(int[] ids, int from, int to) {
      if (stack.largest() != null) {
        touched += stack.largest().dictionary.warmReads(Arrays.copyOfRange(ids, from, to));
      }
    }

    @Override
    public void warmSeeks(int predicate, boolean subjects, int[] keys, int from, int to) {
      Segment largest = stack.largest();
      if (largest != null) {
        touched +=
            (subjects ? largest.forward : largest.backward)
                .warm(predicate, Arrays.copyOfRange(keys, from, to));
      }
    }

    @Override
    public Cursor cursor() {
      return new StackCursor(stack);
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        release();
      }
    }
  }
}

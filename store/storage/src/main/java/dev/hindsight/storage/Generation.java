package dev.hindsight.storage;

import dev.hindsight.core.OpenVersions;
import dev.hindsight.core.Slice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Sealed layers, which are the state at one version, and a delta with the changes since. It holds
 * its segments until its own last holder releases it.
 */
final class Generation {
  final long sealedVersion;
  final Stack sealed;
  final Delta delta;

  private final LayerLink deltaLink;
  private final AtomicInteger holders = new AtomicInteger(1);

  /** The delta's commits whose terms are linked. Writing this publishes them. */
  private volatile int published;

  /** What most readers want, so it is made once. */
  private volatile Stack newest;

  /** Seals some more layers on a stack, under an empty delta. The caller is the one holder. */
  static Generation sealing(
      long version, Stack below, List<? extends Layer> more, int deltaEntries) {
    TermNumbering terms =
        below.terms.rebuilt(
            Stream.concat(below.terms.list().stream(), more.stream()).distinct().toList());
    try {
      Stack sealed = Stack.of(terms, Stream.concat(below.list().stream(), more.stream()).toList());
      return new Generation(version, sealed, new Delta(deltaEntries), 0);
    } finally {
      terms.release();
    }
  }

  /** A generation that had left memory. The caller is the one holder. */
  static Generation restored(long version, TermNumbering known, List<Layer> sealed, Delta delta) {
    TermNumbering terms = known.rebuilt(sealed);
    try {
      return new Generation(version, Stack.of(terms, sealed), delta, delta.commits());
    } finally {
      terms.release();
    }
  }

  private Generation(long sealedVersion, Stack sealed, Delta delta, int commits) {
    this.sealedVersion = sealedVersion;
    this.sealed = sealed;
    this.delta = delta;
    Layer recent = delta.at(Long.MAX_VALUE, commits);
    deltaLink = LayerLink.of(sealed.terms, recent, delta.termCapacity());
    newest = stackWith(recent);
    published = commits;
    sealed.terms.retain();
    OpenVersions.opened();
  }

  /**
   * This generation on other sealed layers, as far as the delta has come. The caller is its one
   * holder.
   */
  Generation restacked(Stack other) {
    return new Generation(sealedVersion, other, delta, published);
  }

  /** Publishes the delta's further commits. For the thread that may write it. */
  void follow() {
    Layer recent = delta.at(Long.MAX_VALUE, delta.commits());
    deltaLink.extend(sealed.terms, recent);
    newest = stackWith(recent);
    published = delta.commits();
  }

  Stack at(long version) {
    Layer recent = delta.at(version, published);
    Stack made = newest;
    return made != sealed && made.layers[made.layers.length - 1] == recent
        ? made
        : stackWith(recent);
  }

  private Stack stackWith(Layer recent) {
    return recent.termCount() == 0 ? sealed : sealed.plus(recent, deltaLink);
  }

  /** Its own, and those among its sealed layers. */
  Stream<Delta> deltas() {
    return Stream.concat(
        Stream.of(delta),
        sealed.list().stream()
            .filter(Delta.Snapshot.class::isInstance)
            .map(layer -> ((Delta.Snapshot) layer).delta()));
  }

  /** Fails only if every holder has let go. */
  boolean tryRetain() {
    return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  void release() {
    if (holders.decrementAndGet() == 0) {
      sealed.terms.release();
      deltaLink.release();
      OpenVersions.released();
    }
  }

  /** A view that takes over one hold. */
  StoredView view(long version) {
    return new View(at(version));
  }

  private final class View implements StoredView {
    private final Stack stack;
    private final TermNumbering terms;
    private final Slice scratch = new Slice();
    private boolean closed;

    /** Keeps the compiler from dropping the reads that only warm the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    View(Stack stack) {

      this.stack = stack;
      terms = stack.terms;
    }

    @Override
    public int find(byte[] array, int offset, int length) {
      return terms.find(array, offset, length, scratch);
    }

    @Override
    public int findUnsorted(byte[] array, int offset, int length) {
      return terms.find(terms.largest() == null ? 0 : 1, array, offset, length, scratch);
    }

    @Override
    public void read(int id, Slice into) {
      terms.read(id, into);
    }

    @Override
    public SortedTerms sortedTerms() {
      Segment largest = terms.largest();
      return largest == null ? SortedTerms.NONE : largest.dictionary.identity;
    }

    @Override
    public void warmFinds(long[] hashes, int count) {
      if (terms.largest() != null) {
        touched += terms.largest().dictionary.warmFinds(hashes, count);
      }
    }

    @Override
    public void warmReads(int[] ids, int count) {
      if (terms.largest() != null) {
        touched += terms.largest().dictionary.warmReads(ids, count);
      }
    }

    @Override
    public Cursor cursor() {
      return ListCursor.on(stack);
    }

    @Override
    public Optional<Path> extract(Extract wanted, Path directory) throws IOException {

      return wanted.from(stack, directory);
    }

    @Override
    public LentSegments lend(Path folder) throws IOException {
      return LentSegments.of(stack, folder);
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

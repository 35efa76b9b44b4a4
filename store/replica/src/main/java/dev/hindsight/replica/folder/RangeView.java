package dev.hindsight.replica.folder;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.storage.Extract;
import dev.hindsight.storage.LentSegments;
import dev.hindsight.storage.StoredView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Hides the subjects outside a shard's range. A shard that was just split off still has all of its
 * parent's files, and is read through this until they have been rewritten.
 */
public record RangeView(StoredView whole, Shard shard) implements StoredView {
  private static final int SKIP_ROWS = 1024;

  /** For files that may be as old as the shard's parent. */
  public static StoredView of(StoredView whole, Shard shard) {
    return shard.parent() == Shard.NO_PARENT ? whole : new RangeView(whole, shard);
  }

  @Override
  public int find(byte[] array, int offset, int length) {
    return whole.find(array, offset, length);
  }

  @Override
  public void read(int id, Slice into) {
    whole.read(id, into);
  }

  @Override
  public SortedTerms sortedTerms() {
    return whole.sortedTerms();
  }

  @Override
  public void warmFinds(long[] hashes, int count) {
    whole.warmFinds(hashes, count);
  }

  @Override
  public void warmReads(int[] ids, int count) {
    whole.warmReads(ids, count);
  }

  @Override
  public Cursor cursor() {
    return new RangeCursor();
  }

  @Override
  public Optional<Path> extract(Extract wanted, Path directory) throws IOException {
    return whole.extract(
        new Extract(
            wanted.predicates(), wanted.subjects().and(shard::owns), wanted.checkCancelled()),
        directory);
  }

  @Override
  public LentSegments lend(Path scratch) {
    throw new HindsightException(
        ErrorCode.NOT_READY, "shard id " + shard.id() + " is being rewritten after a split");
  }

  @Override
  public void close() {
    whole.close();
  }

  private final class RangeCursor implements Cursor {
    private final Cursor all = whole.cursor();
    private final Slice term = new Slice();
    private int[] ownSubjects = {};
    private int lastSubject = ANY;
    private boolean lastOwned;
    private Runnable pause = () -> {};
    private int examined;

    @Override
    public void preferObjectOrder() {
      all.preferObjectOrder();
    }

    @Override
    public void pauseWith(Runnable pause) {
      this.pause = pause;
      all.pauseWith(pause);
    }

    @Override
    public void prepare(
        int[] pattern, int @Nullable [] subjects, int @Nullable [] objects, int from, int size) {
      all.prepare(pattern, subjects, objects, from, size);
    }

    @Override
    public void seekTriples(int subject, int predicate, int object, int @Nullable [] graphs) {
      all.seekTriples(subject, predicate, object, graphs);
    }

    @Override
    public void seekQuads(int subject, int predicate, int object, int @Nullable [] graphs) {
      all.seekQuads(subject, predicate, object, graphs);
    }

    @Override
    public int next(
        int @Nullable [] subjects,
        int @Nullable [] predicates,
        int @Nullable [] objects,
        int @Nullable [] graphs,
        int from,
        int to) {
      if (subjects == null && ownSubjects.length < to) {
        ownSubjects = new int[to];
      }
      int[] keys = subjects == null ? ownSubjects : subjects;
      int kept = from;
      for (int end = to; end == to && kept < to; ) {
        end = kept + all.next(keys, predicates, objects, graphs, kept, to);
        for (int row = kept; row < end; row++) {
          if (++examined % SKIP_ROWS == 0) {
            pause.run();
          }
          if (owns(keys[row])) {
            move(keys, row, kept);
            move(predicates, row, kept);
            move(objects, row, kept);
            move(graphs, row, kept++);
          }
        }
      }
      return kept - from;
    }

    private boolean owns(int subject) {
      if (subject != lastSubject) {
        whole.read(subject, term);
        lastSubject = subject;
        lastOwned = shard.owns(term.hash());
      }
      return lastOwned;
    }

    private static void move(int @Nullable [] column, int from, int to) {
      if (column != null) {
        column[to] = column[from];
      }
    }

    @Override
    public long estimate() {
      return all.estimate();
    }

    @Override
    public void skip(long matches) {
      all.skip(matches);
    }

    @Override
    public long skipAll() {
      long count = 0;
      for (int rows = SKIP_ROWS; rows == SKIP_ROWS; count += rows) {
        rows = next(null, null, null, null, 0, SKIP_ROWS);
      }
      return count;
    }
  }
}

package dev.hindsight.compact;

import dev.hindsight.compact.table.PatternCursor;
import dev.hindsight.compact.table.Root;
import dev.hindsight.compact.table.Visibility;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermSpelling;
import dev.hindsight.quads.ShardView;
import dev.hindsight.text.index.IndexScope;
import dev.hindsight.text.index.IndexSnapshot;
import dev.hindsight.text.index.Searchable;
import dev.hindsight.text.index.TextIndexes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A copy as of one version, with the rows of some stores. */
final class CompactView implements ShardView, Searchable {
  private final Root root;
  private final Dictionary.Snapshot terms;
  private final Visibility visibility;
  private final CompactStore store;
  private final Slice scratch = new Slice();
  private @Nullable Map<Integer, IndexSnapshot> indexes;
  private boolean counts = true;
  private boolean closed;

  /** Keeps the compiler from dropping the reads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  CompactView(Root root, Dictionary.Snapshot terms, Visibility visibility, CompactStore store) {
    this.root = root;
    this.terms = terms;
    this.visibility = visibility;
    this.store = store;
  }

  @Override
  public int find(byte[] array, int offset, int length) {
    checkOpen();
    return terms.find(array, offset, length, scratch);
  }

  @Override
  public boolean lacksNumbered(Slice stem) {
    checkOpen();
    return terms.lacksNumbered(stem, scratch);
  }

  @Override
  public void read(int id, Slice into) {
    checkOpen();
    terms.read(id, into);
  }

  @Override
  public int spell(int id, TermSpelling spelling, byte[] into, int at) {
    checkOpen();
    return terms.spell(id, spelling, into, at);
  }

  @Override
  public SortedTerms sortedTerms() {
    return terms.sorted();
  }

  @Override
  public void warmFinds(long[] hashes, int count) {}

  @Override
  public void warmReads(int[] ids, int count) {
    checkOpen();
    touched += terms.warm(ids, count);
  }

  @Override
  public Cursor cursor() {
    checkOpen();
    return new PatternCursor(root, visibility);
  }

  @Override
  public ShardView fork() {
    checkOpen();
    store.retain(root);
    CompactView fork = new CompactView(root, terms, visibility.fork(), store);
    fork.counts = counts;
    return fork;
  }

  @Override
  public @Nullable IndexSnapshot textIndex(int predicate) {
    checkOpen();
    indexes = indexes == null ? new HashMap<>() : indexes;
    return indexes.computeIfAbsent(
        predicate, _ -> textIndexes().snapshot(indexScope(predicate), visibility.version()));
  }

  @Override
  public IndexScope indexScope(int predicate) {
    int number = root.numberOf(predicate);
    boolean seesAll = number < 0 || visibility.seesStoresOf(root.table(number + 1));
    return new IndexScope(predicate, seesAll ? IndexScope.ALL_STORES : visibility.stores());
  }

  @Override
  public TextIndexes textIndexes() {
    return store.text().indexes();
  }

  @Override
  public void served(int predicate) {
    textIndexes().served(indexScope(predicate), counts);
  }

  @Override
  public void leaveUncounted() {
    counts = false;
  }

  /** Its memory may have been freed. */
  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the view is closed");
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      if (indexes != null) {
        indexes.values().forEach(IndexSnapshot::close);
      }
      store.release(root);
    }
  }
}

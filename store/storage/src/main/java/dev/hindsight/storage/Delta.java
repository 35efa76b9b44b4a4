package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Recent changes in memory: a log of fixed capacity that one thread appends to. A {@link Snapshot}
 * is a prefix of the log, and ignores whatever it happens to see beyond that, so readers need no
 * lock. Entries count from 1. Hash chains, newest first, index them four ways.
 */
final class Delta {
  /** Clears, deletes and inserts in one change may bring up to four new terms each. */
  private static final int TERMS_PER_ENTRY = 4;

  static final int MAX_TERM_BYTES = 4 << 20;

  private static final int SUBJECT = 0;
  private static final int PREDICATE = 1;
  private static final int OBJECT = 2;
  private static final int TRIPLE = 3;
  private static final int CHAINS = 4;

  final int capacity;

  private final byte[][] terms;
  private final int[] termBuckets;

  /** By graph: the first entry that cleared it. */
  private final int[] clearedBy;

  /**
   * By entry: subject, predicate, object and {@code graph << 1 | deleted}. A clear has a graph
   * alone.
   */
  private final int[] entries;

  /** By entry: the entry that overrode it. A clear overrides itself, so it is never a row. */
  private final int[] overriddenBy;

  private final int[] previous;

  /** By graph, its newest row; by entry, the row of its graph before it. For the writer alone. */
  private final int[] newestInGraph;

  private final int[] previousInGraph;

  /** Atomic, so that a reader who meets a new entry can follow it to the older ones. */
  private final AtomicIntegerArray heads;

  private final int headMask;
  private final Snapshot[] snapshots;
  private final long[] versions;
  private int commits;
  private int size;
  private int termCount;
  private long termBytes;
  private boolean hasClears;

  /** The first entry that cleared every graph. */
  private int allClearedBy;

  Delta(int capacity) {
    this.capacity = capacity;
    int buckets = Integer.highestOneBit(2 * capacity - 1);
    terms = new byte[termCapacity() + 1][];
    termBuckets = new int[2 * TERMS_PER_ENTRY * buckets];
    clearedBy = new int[terms.length];
    newestInGraph = new int[terms.length];
    previousInGraph = new int[capacity + 1];
    entries = new int[4 * (capacity + 1)];
    overriddenBy = new int[capacity + 1];
    previous = new int[CHAINS * (capacity + 1)];
    heads = new AtomicIntegerArray(CHAINS * buckets);
    headMask = buckets - 1;
    snapshots = new Snapshot[capacity + 1];
    versions = new long[capacity + 1];
    snapshots[0] = new Snapshot(0, 0, false);
  }

  int termCapacity() {
    return TERMS_PER_ENTRY * capacity;
  }

  int size() {
    return size;
  }

  int commits() {
    return commits;
  }

  /** Other threads may see an older number. */
  long termBytes() {
    return termBytes;
  }

  boolean hasRoomFor(long more) {
    return size + more <= capacity && termBytes < MAX_TERM_BYTES;
  }

  void clear(Term graph) {
    int id = intern(graph);
    size++;
    entries[4 * size + 3] = id << 1;
    overriddenBy[size] = size;
    for (int entry = newestInGraph[id]; entry != 0; entry = previousInGraph[entry]) {
      if (overriddenBy[entry] == 0) {
        overriddenBy[entry] = size;
      }
    }
    newestInGraph[id] = 0;
    if (clearedBy[id] == 0) {
      clearedBy[id] = size;
    }
    hasClears = true;
    if (graph.equals(ShardChange.EVERY_GRAPH)) {
      clearAll();
    }
  }

  private void clearAll() {
    for (int entry = 1; entry < size; entry++) {
      if (overriddenBy[entry] == 0) {
        overriddenBy[entry] = size;
      }
    }
    if (allClearedBy == 0) {
      allClearedBy = size;
    }
  }

  void put(Quad quad, boolean deleted) {
    int subject = intern(quad.subject());
    int predicate = intern(quad.predicate());
    int object = intern(quad.object());
    int graph = intern(quad.graph());
    int older = newestEntry(subject, predicate, object, graph, size);
    size++;
    if (older != 0 && overriddenBy[older] == 0) {
      overriddenBy[older] = size;
    }
    previousInGraph[size] = newestInGraph[graph];
    newestInGraph[graph] = size;
    entries[4 * size] = subject;
    entries[4 * size + 1] = predicate;
    entries[4 * size + 2] = object;
    entries[4 * size + 3] = graph << 1 | (deleted ? 1 : 0);
    for (int chain = 0; chain < CHAINS; chain++) {
      int head = head(chain, subject, predicate, object);
      previous[CHAINS * size + chain] = heads.getPlain(head);
      heads.setRelease(head, size);
    }
  }

  /** Ends a change that had at least one entry. */
  Snapshot commit(long version) {
    commits++;
    versions[commits] = version;
    snapshots[commits] = new Snapshot(size, termCount, hasClears);
    return snapshots[commits];
  }

  /** The state at a version, among the commits that the caller has seen published. */
  Snapshot at(long version, int published) {
    if (versions[published] <= version) {
      return snapshots[published];
    }
    int found = Arrays.binarySearch(versions, 1, published + 1, version);
    return snapshots[found >= 0 ? found : -found - 2];
  }

  /** All of one that is no longer appended to. */
  Snapshot whole() {
    return snapshots[commits];
  }

  /** Only once it is no longer appended to. */
  void write(StoredFile.Output output) throws IOException {
    output.buffer().number(capacity).number(termCount).number(commits);
    for (int id = 1; id <= termCount; id++) {
      output.buffer().bytes(terms[id]);
    }
    for (int commit = 1, at = 4; commit <= commits; commit++) {
      int limit = snapshots[commit].limit;
      output.buffer().number(versions[commit]).number(limit);
      while (at < 4 * (limit + 1)) {
        output.buffer().number(entries[at++]);
      }
    }
  }

  /** Makes again the changes of one that was written. */
  static Delta read(Decoder in) {
    Delta delta = new Delta(in.natural());
    Term[] terms = new Term[in.natural() + 1];
    int commits = in.natural();
    for (int id = 1; id < terms.length; id++) {
      terms[id] = Term.wrap(in.bytes());
    }
    while (delta.commits < commits) {
      long version = in.number();
      for (int limit = in.natural(); delta.size < limit; ) {
        int subject = in.natural();
        int predicate = in.natural();
        int object = in.natural();
        int tag = in.natural();
        if (predicate == 0) {
          delta.clear(terms[tag >>> 1]);
        } else {
          delta.put(
              new Quad(terms[subject], terms[predicate], terms[object], terms[tag >>> 1]),
              (tag & 1) != 0);
        }
      }
      delta.commit(version);
    }
    return delta;
  }

  private int intern(Term term) {
    byte[] bytes = term.bytes();
    int bucket = bucketOf(term.hash(), bytes, 0, bytes.length, termCount);
    if (termBuckets[bucket] == 0) {
      terms[++termCount] = bytes;
      termBytes += bytes.length;
      termBuckets[bucket] = termCount;
    }
    return termBuckets[bucket];
  }

  /** A term's bucket, or the first that was empty when there were only so many terms. */
  private int bucketOf(long hash, byte[] array, int offset, int length, int known) {
    int mask = termBuckets.length - 1;
    for (int bucket = (int) hash & mask; ; bucket = (bucket + 1) & mask) {
      int id = termBuckets[bucket];
      if (id == 0
          || id > known
          || Arrays.equals(terms[id], 0, terms[id].length, array, offset, offset + length)) {
        return bucket;
      }
    }
  }

  private int head(int chain, int subject, int predicate, int object) {
    int key =
        switch (chain) {
          case SUBJECT -> subject;
          case PREDICATE -> predicate;
          case OBJECT -> object;
          default ->
              (((subject * 0x9E3779B1 + predicate) * 0x85EBCA6B + object) * 0xC2B2AE35) >>> 12;
        };
    return CHAINS * (key & headMask) + chain;
  }

  private boolean matches(int entry, int subject, int predicate, int object) {
    return (subject == 0 || entries[4 * entry] == subject)
        && (predicate == 0 || entries[4 * entry + 1] == predicate)
        && (object == 0 || entries[4 * entry + 2] == object);
  }

  private int newestEntry(int subject, int predicate, int object, int graph, int limit) {
    int entry = heads.getAcquire(head(TRIPLE, subject, predicate, object));
    while (entry != 0
        && (entry > limit
            || !matches(entry, subject, predicate, object)
            || entries[4 * entry + 3] >>> 1 != graph)) {
      entry = previous[CHAINS * entry + TRIPLE];
    }
    return entry;
  }

  /** The delta as of one commit. */
  final class Snapshot implements Layer {
    private final int limit;
    private final int knownTerms;
    private final boolean clearing;

    private Snapshot(int limit, int knownTerms, boolean clearing) {
      this.limit = limit;
      this.knownTerms = knownTerms;
      this.clearing = clearing;
    }

    Delta delta() {
      return Delta.this;
    }

    @Override
    public int termCount() {
      return knownTerms;
    }

    @Override
    public int find(long hash, byte[] array, int offset, int length, Slice scratch) {
      int id = termBuckets[bucketOf(hash, array, offset, length, knownTerms)];
      return id > knownTerms ? 0 : id;
    }

    @Override
    public void read(int ordinal, Slice into) {
      into.set(terms[ordinal], 0, terms[ordinal].length);
    }

    @Override
    public Mention mention(int subject, int predicate, int object, int graph) {
      int entry = newestEntry(subject, predicate, object, graph, limit);
      if (entry == 0 || !isRow(entry)) {
        return Mention.NONE;
      }
      return (entries[4 * entry + 3] & 1) == 0 ? Mention.INSERTED : Mention.DELETED;
    }

    @Override
    public boolean hasClears() {
      return clearing;
    }

    @Override
    public boolean clearsAll() {
      return clearing && hasHappened(allClearedBy);
    }

    @Override
    public boolean clears(int graph) {
      return hasHappened(clearedBy[graph]) || clearsAll();
    }

    @Override
    public boolean mayHaveRowsIn(int graph) {
      return true;
    }

    @Override
    public Rows rows() {
      return new Chain();
    }

    @Override
    public int nameLists(int named, ListVisitor visitor) {
      for (int entry = named + 1; entry <= limit; entry++) {
        // A clear has no predicate.
        if (entries[4 * entry + 1] != 0) {
          visitor.visit(entries[4 * entry + 1], false, entries[4 * entry]);
          visitor.visit(entries[4 * entry + 1], true, entries[4 * entry + 2]);
        }
      }
      return limit;
    }

    @Override
    public long listsToMark() {
      return 2L * capacity;
    }

    /** Reads its argument once, because the writer may be setting the place that it came from. */
    private boolean hasHappened(int entry) {
      return entry != 0 && entry <= limit;
    }

    private boolean isRow(int entry) {
      return entry <= limit && !hasHappened(overriddenBy[entry]);
    }

    private final class Chain extends Rows {
      private static final int EVERY_ENTRY = -1;

      private int chain;
      private int entry;
      private int wantedSubject;
      private int wantedPredicate;
      private int wantedObject;

      @Override
      boolean seek(int subject, int predicate, int object) {
        wantedSubject = subject;
        wantedPredicate = predicate;
        wantedObject = object;
        if (subject != 0) {
          chain = predicate != 0 && object != 0 ? TRIPLE : SUBJECT;
        } else if (object != 0) {
          chain = OBJECT;
        } else {
          chain = predicate != 0 ? PREDICATE : EVERY_ENTRY;
        }
        entry =
            chain == EVERY_ENTRY
                ? limit
                : heads.getAcquire(head(chain, subject, predicate, object));
        return hasRow();
      }

      @Override
      boolean advance() {
        if (!hasRow()) {
          return false;
        }
        subject = entries[4 * entry];
        predicate = entries[4 * entry + 1];
        object = entries[4 * entry + 2];
        graph = entries[4 * entry + 3] >>> 1;
        deleted = (entries[4 * entry + 3] & 1) != 0;
        step();
        return true;
      }

      @Override
      long remaining() {
        int first = entry;
        long count = 0;
        for (; hasRow(); step()) {
          count++;
        }
        entry = first;
        return count;
      }

      private boolean hasRow() {
        while (entry != 0
            && !(isRow(entry) && matches(entry, wantedSubject, wantedPredicate, wantedObject))) {
          step();
        }
        return entry != 0;
      }

      private void step() {
        pace();
        entry = chain == EVERY_ENTRY ? entry - 1 : previous[CHAINS * entry + chain];
      }
    }
  }
}

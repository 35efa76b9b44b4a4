package dev.hindsight.quads;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermSpelling;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard as of one version, for one thread. Its terms have positive ids, which mean nothing
 * outside this view. It keeps its files open until it is closed.
 */
public interface ShardView extends AutoCloseable {
  /** In a pattern, any term. From {@link #find}, no term. */
  int ANY = 0;

  /** A view of nothing, which needs no closing. */
  static ShardView empty() {
    return new EmptyView();
  }

  /**
   * The id of an encoded term, or {@link #ANY}. Its answer never changes while the view is open.
   */
  int find(byte[] array, int offset, int length);

  /**
   * Like {@link #find}, for a term that is not among the {@link #sortedTerms}, which may be
   * quicker.
   */
  default int findUnsorted(byte[] array, int offset, int length) {
    return find(array, offset, length);
  }

  /** The ids of those of some terms that it has: ascending and distinct, as a seek takes graphs. */
  default int[] findAll(List<Term> terms) {
    return terms.stream()
        .mapToInt(term -> find(term.bytes(), 0, term.bytes().length))
        .filter(id -> id != ANY)
        .sorted()
        .distinct()
        .toArray();
  }

  void read(int id, Slice into);

  /** See {@link dev.hindsight.core.Terms#spell}. */
  default int spell(int id, TermSpelling spelling, byte[] into, int at) {
    return -1;
  }

  /** Whether it is known to have no term that is some bytes, followed only by digits. */
  default boolean lacksNumbered(Slice stem) {
    return false;
  }

  /** The terms whose ids most views of a shard agree on. */
  SortedTerms sortedTerms();

  /**
   * The terms with ids from 1 to a count, which are in the order of their bytes. Views that give
   * the very same object give them the same ids.
   */
  record SortedTerms(int count) {
    public static final SortedTerms NONE = new SortedTerms(0);
  }

  /**
   * Brings into the processor's cache what {@link #find} will need for terms with these hashes. One
   * look-up is a chain of cache misses; taken a link at a time over many terms, the misses overlap.
   */
  void warmFinds(long[] hashes, int count);

  /**
   * Brings into the cache what {@link #read} will need for the first so many ids. It may overwrite
   * them.
   */
  void warmReads(int[] ids, int count);

  /** A new cursor. Cursors are cheap, and are meant to be positioned many times. */
  Cursor cursor();

  /** This view, with its ids, for another thread. Only one whose cursors split has it. */
  default ShardView fork() {
    throw new UnsupportedOperationException("this view is for one thread");
  }

  @Override
  void close();

  /** The matches of some neighbouring rows. It lasts until its cursor is next used. */
  interface Stretch {
    int endRow();

    int mostMatches();

    /**
     * Writes each match's row, and the end that its pattern lacks, from an index on. Returns the
     * index after the last.
     */
    int read(int @Nullable [] values, int[] rows, int from);

    /** Once it is read: its rows, but for those that repeat the one before. */
    int lookUps();

    /** Once it is read: the matches of the rows that {@link #lookUps} counts. */
    int entriesRead();
  }

  /** Says which objects a scan may pass over. */
  interface ObjectTest {
    /**
     * Sets to {@link #ANY} those of the first so many whose matches are not needed. Some may be
     * that already.
     */
    void dropUnwanted(int[] objects, int count);
  }

  /** Reads the matches of a pattern into columns. */
  interface Cursor {
    /** How many rows are {@linkplain #prepare prepared} at a time. */
    int PREPARED = 64;

    /**
     * Asks that scans give their objects in the dictionary's order, where that costs nothing. Call
     * it before any seek.
     */
    void preferObjectOrder();

    /** Lets such scans leave out the objects that fail a test, where that pays. They need not. */
    default void skipObjects(ObjectTest test) {}

    /** Right after a seek: parts of about so many matches each, or none if it cannot be split. */
    default long[] split(int matchesEach) {
      return new long[0];
    }

    /** Right after the same seek, here or in a {@link ShardView#fork}: reads just one such part. */
    default void restrict(long part) {
      throw new UnsupportedOperationException("this cursor does not split");
    }

    /** Right after {@link #restrict}: the part as a block, if it is one. */
    default @Nullable Block block() {
      return null;
    }

    /**
     * In place of {@link #next}: some more objects, each with a count of its matches. An object may
     * come again, with more.
     *
     * @return how many: fewer than there was room for only if the matches have run out
     */
    default int nextObjects(int[] objects, int[] counts) {
      Arrays.fill(counts, 1);
      return next(null, null, objects, null, 0, objects.length);
    }

    /**
     * Runs a task after every few hundred rows or predicates that the cursor examines, matching or
     * not. The task may suspend the thread, or throw. Call it before any seek.
     */
    default void pauseWith(Runnable pause) {}

    /**
     * Says that a pattern is about to be sought with the next {@link #PREPARED} rows of one or two
     * columns at its ends, in order. Looked up together they cost a fraction. It ends the last
     * seek, and changes no result.
     *
     * @param pattern the subject, predicate and object, where there is no column for them
     * @param size the number of rows in all
     */
    default void prepare(
        int[] pattern, int @Nullable [] subjects, int @Nullable [] objects, int from, int size) {}

    /**
     * Some prepared rows from one on, whose triples in every graph can be read at once. Null if
     * that row must be sought. It ends the last seek.
     *
     * @param oneEach whether each row's first match is enough
     */
    default @Nullable Stretch stretch(int from, boolean oneEach, int mostMatches) {
      return null;
    }

    /** How many triples in every graph a prepared row has. Negative if that row must be sought. */
    default int matchesOf(int row) {
      return -1;
    }

    /** Writes the end that the pattern lacks, of the {@link #matchesOf} a row from an index on. */
    default void readMatches(int row, int index, int[] values, int from, int to) {
      throw new IllegalStateException("the row must be sought");
    }

    /**
     * Whether one of the {@link #matchesOf} a row has a value at the end that the pattern lacks.
     */
    default boolean hasMatch(int row, int value) {
      throw new IllegalStateException("the row must be sought");
    }

    /**
     * Starts on the distinct triples that match in any of some graphs.
     *
     * @param graphs ascending, or null for every graph
     */
    void seekTriples(int subject, int predicate, int object, int @Nullable [] graphs);

    /** Like {@link #seekTriples}, with one match for each graph that holds the triple. */
    void seekQuads(int subject, int predicate, int object, int @Nullable [] graphs);

    /**
     * Writes further matches from index {@code from} and below index {@code to}, skipping columns
     * that are null. Only quads have graphs.
     *
     * @return how many: fewer than there was room for only if the matches have run out
     */
    int next(
        int @Nullable [] subjects,
        int @Nullable [] predicates,
        int @Nullable [] objects,
        int @Nullable [] graphs,
        int from,
        int to);

    /** Right after a seek: about how many matches there are, and no fewer, without reading them. */
    long estimate();

    /** Passes over about so many matches, for taking a sample. What follows is no longer exact. */
    void skip(long matches);

    /** Passes over all further matches and says how many they were, mostly without reading them. */
    long skipAll();
  }

  /**
   * Triples of one predicate that never change, by their objects, and how a view differs from them.
   */
  interface Block {
    /** An object that all views with these triples share. */
    Object identity();

    int mostObjects();

    /**
     * Writes its objects, ascending, with the counts of their triples, and says how many there are.
     */
    int read(int[] objects, int[] counts);

    /**
     * The object of each triple that the view has besides, and negated that of each that it lacks.
     * This takes the place of reading its cursor.
     */
    int[] changes();
  }
}

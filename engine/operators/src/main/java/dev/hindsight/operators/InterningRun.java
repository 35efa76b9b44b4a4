package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Region;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermSpelling;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.TermValues;
import dev.hindsight.operators.spill.TemporaryFile;
import dev.hindsight.quads.ShardView;
import dev.hindsight.wire.Fiber;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A run whose ids are those of one shard or serving copy. It gives the terms that this view lacks
 * negative ids of its own, and moves their text to disk when memory is short.
 */
public abstract class InterningRun extends Run implements TermValues.Source {
  /** How many look-ups are warmed at a time. Fewer than {@link #MIN_WARMED} are not worth it. */
  public static final int WARMED = READ_AHEAD;

  public static final int MIN_WARMED = 3;

  private static final int GROUPS_PER_YIELD = 16;
  private static final int NEIGHBOURS = 2;
  private static final int MIN_TERMS_TO_REMEMBER = 16;
  private static final int REMEMBERED_TERMS = 128;
  private static final int MAX_REMEMBERED_BYTES = 128;
  private static final int[] NO_IDS = {};

  /**
   * A larger dictionary's codes are not in the processor's cache, and a few terms of it share no
   * series. They are quicker to read than to look up. See journal/cost-of-an-entry.md.
   */
  static final int MOST_CACHED_CODES = 1 << 18;

  static final int MIN_TERMS_FOR_CODES = 1024;

  /** About the most that one page of a store's rows brings. */
  private static final int PAGE_TERMS = 1 << 16;

  private static final int PAGE_BYTES = 2 << 20;
  private static final int KEPT_TERM_BYTES = 4 << 20;
  private static final int LEAST_MOVED_BYTES = 1 << 20;

  /** One array could not hold twice as much. */
  private static final int MOST_TEXT_BYTES = 1 << 30;

  private final ShardView view;
  private final Slice scratch = new Slice();

  /** Terms that the shard lacks. Their ids here are negative. */
  private @Nullable TermTable strangers;

  /** The run's own terms that are in a series, if the run {@linkplain #keepSeries keeps any}. */
  private @Nullable SeriesTable series;

  private @Nullable TermCodes codes;
  private @Nullable TemporaryFile movedText;

  /** The largest array of text that has moved. It stays booked, since a slice may point at it. */
  private long pinnedBytes;

  private @Nullable TermValues values;
  private @Nullable Term[] recentTerms = {};
  private int[] recentIds = NO_IDS;
  private long termsInterned;
  private long termsMoved;
  private int[] warmed = NO_IDS;

  InterningRun(
      ShardView view,
      Term[] parameters,
      long nowMillis,
      int items,
      int batchRows,
      long memoryLimitBytes,
      MemoryAccount account) {
    super(parameters, nowMillis, items, batchRows, memoryLimitBytes, account);
    this.view = view;
  }

  /** For a part of another run's work, on a fork of its view. */
  InterningRun(InterningRun main, ShardView view, long memoryLimitBytes) {
    super(main, memoryLimitBytes);
    this.view = view;
  }

  protected final ShardView view() {
    return view;
  }

  @Override
  public final Terms terms() {
    return this;
  }

  @Override
  public final int intern(byte[] array, int offset, int length) {
    int id = view.find(array, offset, length);
    return id != ShardView.ANY
        ? id
        : internStranger(Term.hash(array, offset, length), array, offset, length);
  }

  /**
   * Interns the first so many terms of one array, with their cache misses overlapping.
   *
   * @param offsets where each begins. They are replaced by the ids.
   */
  public final void internAll(byte[] array, int[] offsets, int[] lengths, int count) {
    long[] hashes = new long[Math.min(WARMED, count)];
    int[] scratchIds = new int[hashes.length];
    for (int from = 0; from < count; from += WARMED) {
      int size = Math.min(WARMED, count - from);
      for (int i = 0; i < size; i++) {
        hashes[i] = Term.hash(array, offsets[from + i], lengths[from + i]);
      }
      if (size >= MIN_WARMED) {
        view.warmFinds(hashes, size);
      }
      if (strangers != null) {
        strangers.warm(hashes, size, scratchIds);
      }
      for (int at = from; at < from + size; at++) {
        int id = view.find(array, offsets[at], lengths[at]);
        offsets[at] =
            id != ShardView.ANY
                ? id
                : internStranger(hashes[at - from], array, offsets[at], lengths[at]);
      }
      if (from / WARMED % GROUPS_PER_YIELD == GROUPS_PER_YIELD - 1) {
        Fiber.maybeYield();
      }
    }
  }

  /**
   * Interns a term that is known not to be among the view's sorted ones.
   *
   * @param ifLacking its id if the view lacks it, or unbound if that is not known
   */
  final int internUnsorted(byte[] array, int length, int ifLacking) {
    int id = view.findUnsorted(array, 0, length);
    if (id != ShardView.ANY) {
      return id;
    }
    return ifLacking != UNBOUND
        ? ifLacking
        : internStranger(Term.hash(array, 0, length), array, 0, length);
  }

  /** The id to which the members of a series that the view lacks add their numbers, or unbound. */
  final int strangersOfSeries(byte[] array, int offset, int length) {
    return series == null ? UNBOUND : series.intern(array, offset, length);
  }

  private int internStranger(long hash, byte[] array, int offset, int length) {
    int member = series == null ? UNBOUND : series.intern(array, offset, length);
    if (member != UNBOUND) {
      return member;
    }
    if (strangers == null) {
      strangers = TermTable.SPARES.borrow();
    }
    if (!strangers.hasRoom(1, length) && strangers.find(array, offset, length) == UNBOUND) {
      checkRoomToGrow(strangers, 1, length);
    }
    return -strangers.intern(hash, array, offset, length);
  }

  /** For a run that is about to get many terms from other nodes, and has interned none yet. */
  protected final void keepSeries() {
    series = series == null && strangers == null ? new SeriesTable() : series;
  }

  /**
   * The id of a series' first term, if each member's is that plus its number. Otherwise unbound.
   */
  final int internSeries(Slice first) {
    return series == null ? UNBOUND : series.internAll(first, view);
  }

  /** Hears that so many terms are about to be sent, received or hashed. */
  final void willMove(long terms) {
    termsMoved += terms;
  }

  /** They are none until they pay, and then stay the same. */
  final TermCodes codes() {
    if (codes == null) {
      int sorted = sortedIds();
      if (sorted == 0 || (sorted > MOST_CACHED_CODES && termsMoved < MIN_TERMS_FOR_CODES)) {
        return TermCodes.NONE;
      }
      codes = KeptValues.PROCESS.codesOf(view.sortedTerms(), this);
    }
    return codes;
  }

  /** Writes the {@linkplain Series codes} of so many ids from one on, or 0 where none is known. */
  final void codes(int[] ids, int from, int count, int[] into) {
    willMove(count);
    TermCodes kept = codes();
    for (int at = 0; at < count; at++) {
      int id = ids[from + at];
      into[at] =
          SeriesTable.owns(id)
              ? (TermCodes.MOST_SERIES << Series.NUMBER_BITS) + SeriesTable.codeOf(id)
              : kept.code(id);
    }
  }

  /** Reads any member of an id's series, which has that index in the id's code. */
  final void readAnyOfSeries(int id, int index, Slice into) {
    byte[] first = id > 0 ? codes().first(index) : null;
    if (first != null) {
      into.set(first, 0, first.length);
    } else {
      read(id, into);
    }
  }

  private void checkRoomToGrow(TermTable table, int terms, int bytes) {
    reserve(0);
    long mostTextBytes =
        movedText == null ? Math.min(MOST_TEXT_BYTES, memoryLimitBytes() / 2) : KEPT_TERM_BYTES;
    if (table.textBytes() > mostTextBytes || !hasRoomToGrow(table.bytesToGrow(terms, bytes))) {
      movesTextToDisk();
    }
    if (!hasRoomToGrow(table.bytesToGrow(terms, bytes))) {
      throw shortage();
    }
  }

  /** Whether the text of its terms may go to its {@link #scratch} folder now. */
  protected boolean mayMoveText() {
    return false;
  }

  @Override
  final boolean movesTextToDisk() {
    TermTable table = strangers;
    if (table == null || table.textBytes() < LEAST_MOVED_BYTES || !mayMoveText()) {
      return false;
    }
    TemporaryFile file = movedText == null ? new TemporaryFile(scratch()) : movedText;
    movedText = file;
    pinnedBytes = Math.max(pinnedBytes, table.bytesHeld());
    return Fiber.offload(
        table.textBytes(),
        () -> {
          file.checkRoom();
          table.moveTextTo(file);
          return true;
        });
  }

  @Override
  protected final long termBytesOnDisk() {
    return movedText == null ? 0 : movedText.size();
  }

  private void dropMovedText() {
    if (movedText != null) {
      movedText.close();
      movedText = null;
      pinnedBytes = 0;
    }
  }

  /** Computed terms recur within a run, and a search of the dictionary is dear. */
  @Override
  public final int intern(Term term) {
    byte[] bytes = term.bytes();
    if (++termsInterned < MIN_TERMS_TO_REMEMBER || bytes.length > MAX_REMEMBERED_BYTES) {
      return intern(bytes, 0, bytes.length);
    }
    if (recentIds.length == 0) {
      recentTerms = new Term[REMEMBERED_TERMS];
      recentIds = new int[REMEMBERED_TERMS];
    }
    int place = term.hashCode() & (REMEMBERED_TERMS - 1);
    if (term.equals(recentTerms[place])) {
      return recentIds[place];
    }
    int id = strangers == null ? UNBOUND : -strangers.find(bytes, 0, bytes.length);
    id = id != UNBOUND ? id : intern(bytes, 0, bytes.length);
    // Only the view's own ids are never forgotten.
    if (id > 0) {
      recentTerms[place] = term;
      recentIds[place] = id;
    }
    return id;
  }

  @Override
  public final void read(int id, Slice into) {
    if (id > 0) {
      view.read(id, into);
    } else if (SeriesTable.owns(id)) {
      requireNonNull(series).read(id, into);
    } else {
      requireNonNull(strangers).read(-id, into);
    }
  }

  @Override
  public final int spell(int id, TermSpelling spelling, byte[] into, int at) {
    return id > 0 ? view.spell(id, spelling, into, at) : -1;
  }

  @Override
  public final int sortedIds() {
    return view.sortedTerms().count();
  }

  @Override
  public final TermValues values() {
    values = values == null ? KeptValues.PROCESS.of(view.sortedTerms(), this) : values;
    return values;
  }

  /** A term's {@link Term#hash}, or {@link Region#ANY} for none. */
  public final long hash(int id) {
    if (id <= 0 && !SeriesTable.owns(id)) {
      return id == UNBOUND ? Region.ANY : requireNonNull(strangers).hash(-id);
    }
    read(id, scratch);
    return scratch.hash();
  }

  /** A term's {@link Term#namespace}. */
  public final int namespace(int id) {
    if (SeriesTable.owns(id)) {
      return requireNonNull(series).namespace(id);
    }
    readAnyOfSeries(id, codes().code(id) >>> Series.NUMBER_BITS, scratch);
    return scratch.namespace();
  }

  /** Writes the {@link #hash} of so many ids from one on. Those of the view's terms are kept. */
  public final void hashes(int[] ids, int from, int count, long[] into) {
    willMove(count);
    TermCodes kept = codes();
    for (int at = 0; at < count; at++) {
      into[at] = kept.hash(ids[from + at]);
    }
    int warmedTo = sortedIds() == 0 ? count : 0;
    for (int at = 0; at < count; at++) {
      int id = ids[from + at];
      if (into[at] == 0 && at > 0 && id == ids[from + at - 1]) {
        into[at] = into[at - 1];
      } else if (into[at] == 0) {
        if (at >= warmedTo) {
          warmedTo = Math.min(count, at + WARMED);
          willRead(new int[][] {ids}, from + at, from + warmedTo);
        }
        into[at] = hash(id);
        kept.noteHash(id, into[at]);
      }
    }
  }

  /** Forgets the terms that the view lacks. Their ids will be given out again. */
  protected final void forgetStrangers() {
    if (series != null) {
      series.clear();
    }
    if (strangers != null) {
      strangers.truncate(0);
      dropMovedText();
    }
  }

  /**
   * Runs the work of one batch. Once the run holds many terms, it forgets those that the work adds.
   */
  final boolean withOwnTerms(BooleanSupplier work) {
    TermTable table = strangers;
    if (table == null || table.bytesUsed() < KEPT_TERM_BYTES) {
      return work.getAsBoolean();
    }
    int earlier = table.size();
    boolean wanted = withOwnLocals(work);
    dropIds();
    table.truncate(earlier);
    return wanted;
  }

  /** Tells the run's sink that the ids which it has been given may be given out again. */
  protected void dropIds() {}

  /** Grows a large table of the terms that the view lacks on another thread, before it must. */
  protected final void prepareForStrangers() {
    TermTable table = strangers;
    if (table != null && table.size() > 2 * PAGE_TERMS && !table.hasRoom(PAGE_TERMS, PAGE_BYTES)) {
      checkRoomToGrow(table, PAGE_TERMS, PAGE_BYTES);
      Fiber.offload(
          table.size(),
          () -> {
            table.makeRoom(PAGE_TERMS, PAGE_BYTES);
            return table;
          });
    }
  }

  /** For the end of the run. */
  protected final void releaseStrangers() {
    if (series != null) {
      series.release();
      series = null;
    }
    if (strangers != null) {
      TermTable.SPARES.giveBack(strangers);
      strangers = null;
      dropMovedText();
    }
  }

  @Override
  protected final long termBytes() {
    return (strangers == null ? 0 : strangers.bytesUsed() + termBytesOnDisk())
        + (series == null ? 0 : series.bytesUsed());
  }

  @Override
  protected long overheadBytes() {
    return scratch.ownBytes()
        + pinnedBytes
        + (strangers == null ? 0 : strangers.bytesHeld() - strangers.bytesUsed());
  }

  @Override
  public final void willRead(int[][] columns, int from, int to) {
    if (columns.length * (to - from) < 2) {
      return;
    }
    if (warmed.length < columns.length * (to - from)) {
      warmed = new int[columns.length * (to - from)];
    }
    int count = 0;
    for (int[] ids : columns) {
      for (int row = from, last = 0; ids != null && row < to; last = ids[row++]) {
        warmed[count] = ids[row];
        // Terms that lie side by side need no help.
        count += Math.abs(ids[row] - last) > NEIGHBOURS ? 1 : 0;
      }
    }
    if (count > 1) {
      view.warmReads(warmed, count);
    }
  }
}

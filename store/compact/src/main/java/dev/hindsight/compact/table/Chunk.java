package dev.hindsight.compact.table;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ScaledTime;
import org.jspecify.annotations.Nullable;

/**
 * Up to about a quarter of a million rows of a table, and the changes that have come since.
 *
 * <p>A row is a field with its value's code and its member's. A {@link KeyDirectory} gives a key's
 * slot. If no key has two rows, the slot is the row, and code 0 may mean none. Otherwise {@link
 * ListStarts} give its fields, and 64 or more of those hold one of the {@link LongLists}. So a
 * look-up is one to three cache misses.
 *
 * <p>A list is named by a long that is 0 if it is empty.
 */
public final class Chunk {
  static final int NO_MEMBER = -1;

  private static final int CHANGES_PER_MARK_WORD = 2;
  private static final int LEAST_MARK_WORDS = 4;

  final Blob blob;

  /** It has every change, clear and load up to this version, and perhaps rows of later loads. */
  final long floor;

  final int rows;

  /** About how many sources a row has, and no fewer. */
  final int sourcesPerRow;

  final KeyDirectory keys;
  final RowSources rowSources;

  /**
   * The stores of its members, and whether any is staged: every look-up asks, so they are at hand.
   */
  final long stores;

  final boolean hasStaged;

  private final Codebook values;
  private final @Nullable ListStarts starts;
  private final LongLists longLists;
  private final RowFields rowFields;

  /** 1 if code 0 means no row, and otherwise 0. */
  private final int bias;

  /** The first root that has it. */
  long epoch;

  /** When its oldest change came, by the clock of long waits. */
  long changedNanos;

  /** Changes that may add or remove a row. */
  volatile Changes loud = Changes.NONE;

  /** The others, which only change the sources of a row that stays. */
  volatile Changes silent = Changes.NONE;

  /**
   * Two bits for each key of a loud change. It grows with them, so that a few stay in the cache.
   */
  private volatile long @Nullable [] marks;

  Chunk(Blob blob) {
    this.blob = blob;
    Decoder header = blob.header();
    floor = header.number();
    rows = header.natural();
    sourcesPerRow = header.natural();
    rowSources = RowSources.read(blob, header);
    stores = rowSources.stores();
    hasStaged = rowSources.staged().length > 0;
    keys = new KeyDirectory(blob, header);
    values = Codebook.read(blob, header);
    bias = header.natural();
    long fields = blob.address() + header.number();
    starts = header.bool() ? ListStarts.read(blob, header) : null;
    int memberWidth = rowSources.codes().width();
    rowFields = new RowFields(fields, values.width() + memberWidth, memberWidth);
    longLists = new LongLists(fields, values.width(), memberWidth);
  }

  /**
   * Reads each object that a look-up will, so that their cache misses overlap. Returns a sum of it.
   */
  int touch() {
    long[] words = marks;
    return keys.first
        + values.base()
        + rowFields.width()
        + (starts == null ? 0 : starts.width())
        + (words == null ? 0 : words.length);
  }

  /** Whether each slot has just one row, which is the field of its number. */
  boolean hasEveryField() {
    return starts == null && bias == 0;
  }

  /** The list of a slot, which may be -1 for none. */
  long list(int slot) {
    if (slot < 0) {
      return 0;
    }
    if (starts == null) {
      return (1L << Integer.SIZE | slot) & ((bias - 1L - rowFields.code(slot)) >> 63);
    }
    long list = starts.get(slot);
    return list & (-(list >>> Integer.SIZE) >> 63);
  }

  /** Where {@link #list} will read. */
  long addressOfSlot(int slot) {
    return starts == null ? addressOfList(Math.max(0, slot)) : starts.addressOf(Math.max(0, slot));
  }

  /** Where {@link #first} will read. */
  long addressOfList(long list) {
    return rowFields.address() + (bitOf(list) >>> 3);
  }

  int count(long list) {
    int length = (int) (list >>> Integer.SIZE);
    return length < LongLists.LEAST_ROWS ? length : longLists.count(bitOf(list));
  }

  /**
   * A slot's first field, or after the last slot the count of fields. They rise about as rows do.
   */
  int startOf(int slot) {
    if (starts == null) {
      return slot;
    }
    long list = starts.get(Math.min(slot, keys.slots - 1));
    return (int) list + (slot < keys.slots ? 0 : (int) (list >>> Integer.SIZE));
  }

  /**
   * Finds the list and the length of each of some keys, and the first value if there is one.
   *
   * @param warmed so many keys' reads are first made together at each step, so that misses overlap
   * @return a sum of those reads
   */
  long lookUp(
      int[] someKeys,
      int size,
      long[] lists,
      int[] firsts,
      int[] counts,
      long[] addresses,
      int warmed) {
    long sum = 0;
    for (int step = 0; step < keys.steps(); step++) {
      for (int i = 0; i < warmed; i++) {
        addresses[i] = keys.addressOf(someKeys[i], step);
      }
      sum += Memory.touch(addresses, warmed);
    }
    keys.slotsOf(someKeys, size, counts);
    for (int i = 0; i < warmed; i++) {
      addresses[i] = addressOfSlot(counts[i]);
    }
    sum += Memory.touch(addresses, warmed);
    if (starts == null) {
      readSingles(size, lists, firsts, counts);
      return sum;
    }
    starts.getAll(counts, size, lists);
    for (int i = 0; i < warmed; i++) {
      addresses[i] = addressOfList(lists[i]);
    }
    sum += Memory.touch(addresses, warmed);
    readFirsts(size, lists, firsts, counts);
    return sum;
  }

  private void readFirsts(int size, long[] lists, int[] firsts, int[] counts) {
    int lengths = 0;
    for (int i = 0; i < size; i++) {
      firsts[i] = (int) lists[i];
      counts[i] = (int) (lists[i] >>> Integer.SIZE);
      lengths |= counts[i];
    }
    int offset = values.offset();
    rowFields.gather(offset - bias, firsts, 0, size);
    for (int i = 0; lengths >= LongLists.LEAST_ROWS && i < size; i++) {
      if (isLong(lists[i])) {
        counts[i] = longLists.count(bitOf(lists[i]));
        firsts[i] = longLists.first(bitOf(lists[i])) + offset;
      }
    }
    values.finishDecodingSome(firsts, counts, size);
  }

  /** The counts hold the slots until then. */
  private void readSingles(int size, long[] lists, int[] firsts, int[] counts) {
    for (int i = 0; i < size; i++) {
      firsts[i] = Math.max(0, counts[i]);
    }
    int offset = values.offset();
    rowFields.gather(offset - bias, firsts, 0, size);
    for (int i = 0; i < size; i++) {
      int slot = counts[i];
      int present = ~((firsts[i] - offset) | slot) >> 31;
      lists[i] = (1L << Integer.SIZE | slot) & present;
      counts[i] = -present;
    }
    values.finishDecodingSome(firsts, counts, size);
  }

  /** Whether it can {@link #readStarts}. */
  boolean hasStarts() {
    return starts != null;
  }

  /** Writes the first fields of some neighbouring slots, and then the end of the last. */
  void readStarts(int slot, int[] into, int count) {
    requireNonNull(starts).read(slot, into, count);
  }

  /** The first value of a list that is not empty. */
  int first(long list) {
    return values.number(
        isLong(list) ? longLists.first(bitOf(list)) : rowFields.code((int) list) - bias);
  }

  /** Writes the values of a list from an index on, and their members' codes if those are wanted. */
  void read(long list, int index, int[] into, int @Nullable [] memberCodes, int from, int to) {
    if (isLong(list)) {
      longLists.read(bitOf(list), index, values.offset(), into, memberCodes, from, to);
      values.finishDecoding(into, from, to);
    } else {
      readFields((int) list + index, into, memberCodes, from, to);
    }
  }

  /** Like {@link #read}, for neighbouring fields that all are rows. */
  void readFields(int first, int[] into, int @Nullable [] memberCodes, int from, int to) {
    rowFields.read(first, values.offset() - bias, into, from, to);
    values.finishDecoding(into, from, to);
    for (int at = from; memberCodes != null && at < to; at++) {
      memberCodes[at] = rowFields.member(first + at - from);
    }
  }

  /** Like {@link #read}, for any rows' fields, whose numbers are where their values go. */
  void gatherFields(int[] into, int @Nullable [] memberCodes, int from, int to) {
    for (int at = from; memberCodes != null && at < to; at++) {
      memberCodes[at] = rowFields.member(into[at]);
    }
    rowFields.gather(values.offset() - bias, into, from, to);
    values.finishDecoding(into, from, to);
  }

  /** The member's code of the row with a value in a list, or {@link #NO_MEMBER}. */
  int find(long list, int value) {
    return list == 0 ? NO_MEMBER : findCode(list, codeOf(value));
  }

  int codeOf(int value) {
    return values.code(value);
  }

  /** Like {@link #find}, for a list that is not empty, and a value's {@linkplain #codeOf code}. */
  int findCode(long list, int code) {
    if (code < 0) {
      return NO_MEMBER;
    }
    if (isLong(list)) {
      return longLists.find(bitOf(list), code);
    }
    return rowFields.find((int) list, (int) (list >>> Integer.SIZE), (long) code + bias);
  }

  int find(long pair) {
    return find(list(keys.slotOf(Pairs.key(pair))), Pairs.value(pair));
  }

  static boolean isLong(long list) {
    return list >>> Integer.SIZE >= LongLists.LEAST_ROWS;
  }

  private long bitOf(long list) {
    return (long) (int) list * rowFields.width();
  }

  /** For {@link #isMarked}. Null if it has no loud change. */
  long @Nullable [] marks() {
    return marks;
  }

  /** False only if no loud change has the key. */
  boolean mayBeChanged(int key) {
    long[] words = marks;
    return words != null && isMarked(words, key);
  }

  static boolean isMarked(long[] words, int key) {
    long hash = hashOf(key);
    return (~words[wordOf(hash, words)] & bitsOf(hash)) == 0;
  }

  /** Takes a change after its floor. One thread at a time. */
  void change(long pair, long time, int source, Sources sources) {
    if (changeCount() == 0) {
      changedNanos = ScaledTime.nanos();
    }
    int code = find(pair);
    if (code != NO_MEMBER
        && !(ChangeOrder.isDelete(time) && hasGraph(code, sources.graph(source), sources))) {
      silent = silent.plus(pair, time, source);
      return;
    }
    loud = loud.plus(pair, time, source);
    long[] words = marks;
    if (words != null && loud.size() <= CHANGES_PER_MARK_WORD * words.length) {
      mark(pair, words);
      return;
    }
    markAnew();
  }

  /**
   * Takes many changes after its floor, which are sorted. All count as loud, since finding each
   * would be slow.
   */
  void change(Entries run) {
    if (changeCount() == 0) {
      changedNanos = ScaledTime.nanos();
    }
    loud = loud.plus(run);
    long[] words = marks;
    if (words == null || loud.size() > CHANGES_PER_MARK_WORD * words.length) {
      markAnew();
      return;
    }
    for (int at = 0; at < run.size; at++) {
      mark(run.pairs[at], words);
    }
  }

  private void markAnew() {
    int length = LEAST_MARK_WORDS;
    while (loud.size() > CHANGES_PER_MARK_WORD * length) {
      length *= 2;
    }
    long[] more = new long[length];
    loud.forEach(Long.MIN_VALUE, Long.MAX_VALUE, (each, _, _) -> mark(each, more));
    marks = more;
  }

  private static void mark(long pair, long[] words) {
    long hash = hashOf(Pairs.key(pair));
    words[wordOf(hash, words)] |= bitsOf(hash);
  }

  private boolean hasGraph(int memberCode, int graph, Sources sources) {
    int member = rowSources.codes().number(memberCode);
    int index = rowSources.firstFrom(member, graph, sources);
    return index < rowSources.size(member)
        && sources.graph(rowSources.source(member, index)) == graph;
  }

  int changeCount() {
    return loud.size() + silent.size();
  }

  void forEachChange(long after, long through, Changes.Visitor visitor) {
    loud.forEach(after, through, visitor);
    silent.forEach(after, through, visitor);
  }

  private static long hashOf(int key) {
    return key * 0x9E37_79B9_7F4A_7C15L;
  }

  private static int wordOf(long hash, long[] words) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    return 1L << (hash >>> 20) | 1L << (hash >>> 26);
  }
}

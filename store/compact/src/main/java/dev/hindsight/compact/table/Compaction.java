package dev.hindsight.compact.table;

import java.util.Arrays;

/** Writes a chunk anew, with all that has happened up to a version and with some more rows. */
final class Compaction {
  private static final int BATCH = 512;
  private static final int REMEMBERED = 256;

  private final Chunk chunk;
  private final Visibility visibility;
  private final ChunkWriter out;
  private final Entries entries = new Entries(0);
  private final Rows added;
  private final int addedEnd;
  private int nextAdded;
  private int nextEntry;

  /** What became of the first members, for rows that no change names. */
  private final int[][] outcomes = new int[REMEMBERED][];

  /**
   * @param added from one index to another, sorted rows whose sources are kept as they are
   */
  Compaction(Chunk chunk, Visibility visibility, Rows added, int from, int to, ChunkWriter out) {
    this.chunk = chunk;
    this.visibility = visibility;
    this.out = out;
    this.added = added;
    nextAdded = from;
    addedEnd = to;
    chunk.loud.collect(0, Long.MAX_VALUE - 1, entries);
    chunk.silent.collect(0, Long.MAX_VALUE - 1, entries);
  }

  void run() {
    ChunkRows rows = new ChunkRows(chunk);
    rows.seek(chunk, 0, Integer.MAX_VALUE);
    int[] keys = new int[BATCH];
    int[] values = new int[BATCH];
    int[] memberCodes = new int[BATCH];
    for (int count = BATCH; count == BATCH; ) {
      count = rows.read(keys, values, memberCodes, 0, BATCH);
      for (int row = 0; row < count; row++) {
        long pair = Pairs.of(keys[row], values[row]);
        writeOthersBefore(pair);
        write(pair, memberCodes[row]);
      }
    }
    writeOthersBefore(Long.MAX_VALUE);
  }

  private void writeOthersBefore(long end) {
    for (long pair; (pair = nextOther()) < end; ) {
      write(pair, Chunk.NO_MEMBER);
    }
  }

  private long nextOther() {
    return Math.min(
        nextEntry < entries.size ? entries.pairs[nextEntry] : Long.MAX_VALUE,
        nextAdded < addedEnd ? added.pairs[nextAdded] : Long.MAX_VALUE);
  }

  private void write(long pair, int memberCode) {
    int from = nextEntry;
    nextEntry = entries.endOf(pair, from);
    if (from < nextEntry || memberCode != Chunk.NO_MEMBER) {
      boolean remembers = from == nextEntry && memberCode < REMEMBERED;
      int[] outcome = remembers ? outcomes[memberCode] : null;
      outcome = outcome == null ? outcomeOf(memberCode, from) : outcome;
      if (remembers) {
        outcomes[memberCode] = outcome;
      }
      for (int source : outcome) {
        out.add(pair, source);
      }
    }
    for (; nextAdded < addedEnd && added.pairs[nextAdded] == pair; nextAdded++) {
      out.add(pair, added.tags[nextAdded]);
    }
  }

  private int[] outcomeOf(int memberCode, int from) {
    int found =
        visibility.resolve(chunk, memberCode, entries, from, nextEntry, null, Integer.MAX_VALUE);
    RowSources rowSources = chunk.rowSources;
    if (memberCode == Chunk.NO_MEMBER || rowSources.staged().length == 0) {
      return Arrays.copyOf(visibility.found, found);
    }
    int member = rowSources.codes().number(memberCode);
    int[] outcome = Arrays.copyOf(visibility.found, found + rowSources.size(member));
    for (int i = 0; i < rowSources.size(member); i++) {
      outcome[found] = rowSources.source(member, i);
      found += visibility.awaits(outcome[found]) ? 1 : 0;
    }
    return Arrays.copyOf(outcome, found);
  }
}

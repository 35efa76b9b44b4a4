package dev.hindsight.ledger.leader;

/**
 * The pace of entries. An entry costs each member and keeper that takes it a wake-up and a sync,
 * which is hundreds of times what a command costs. So while writes overlap, entries are spaced by a
 * gap that grows with the numbers of keepers and gateways, and more steeply if cores are short. A
 * lone writer never waits, and no query ever does. See journal/lockstep.md and
 * journal/cost-of-an-entry.md.
 */
final class GroupCommitWindow {
  /** Under load, so long at most a node goes without what nobody waits for it to have. */
  static final long SLACK_MICROS = 200_000;

  // With cores to spare, the gap is about what an entry takes to settle, so it delays little. It
  // also bounds what keepers spend on entries, at about one core for all.
  private static final long SPARE_MICROS = 1_000;
  private static final long SPARE_MICROS_PER_KEEPER = 90;

  private static final long FULL_MICROS = 14_000;
  private static final long FULL_MICROS_PER_KEEPER = 110;

  /** Each gateway gets an entry's writes as one block of the feed, and small ones pack badly. */
  private static final long MICROS_PER_GATEWAY = 20;

  private static final long WIDEST_MICROS = 20_000;
  private static final long LOADED_MICROS = 100_000;

  // Between these shares of the cores in use, the gap rises from the first kind to the second.
  private static final double SPARE_USE = 0.4;
  private static final double FULL_USE = 0.7;

  private long madeMicros;
  private long gapMicros;
  private long dueMicros = Long.MIN_VALUE;
  private long loadedUntilMicros = Long.MIN_VALUE;

  /** When the next entry with commands may be made. */
  long dueMicros() {
    return dueMicros;
  }

  /** Whether writes have lately overlapped. Otherwise every node gets everything at once. */
  boolean isLoaded(long nowMicros) {
    return nowMicros < loadedUntilMicros;
  }

  /** Hears of a write that has come while another is under way. */
  void overlapped(long nowMicros) {
    loadedUntilMicros = nowMicros + LOADED_MICROS;
  }

  /** Hears of an entry with so many commands. */
  void made(int commands, int keepers, int gateways, double coreUse, long nowMicros) {
    long spare = SPARE_MICROS + keepers * SPARE_MICROS_PER_KEEPER;
    long full = FULL_MICROS + keepers * FULL_MICROS_PER_KEEPER;
    double shortage = Math.clamp((coreUse - SPARE_USE) / (FULL_USE - SPARE_USE), 0, 1);
    gapMicros =
        commands > 1 || isLoaded(nowMicros)
            ? Math.min(
                WIDEST_MICROS,
                spare + (long) ((full - spare) * shortage) + gateways * MICROS_PER_GATEWAY)
            : 0;
    madeMicros = nowMicros;
    dueMicros = nowMicros + gapMicros;
  }

  /**
   * Whether the mark of an entry that has just settled should wait, and travel with the next
   * commands. A mark by itself takes their turn, so that pays only if their turn is still far off.
   */
  boolean holdsMark(long nowMicros) {
    return dueMicros - nowMicros <= nowMicros - madeMicros;
  }

  /** Hears of an entry with only a mark, which costs as much as any other. */
  void marked() {
    dueMicros += gapMicros;
    gapMicros = 0;
  }
}

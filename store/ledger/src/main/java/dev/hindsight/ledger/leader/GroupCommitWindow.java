package dev.hindsight.ledger.leader;

/**
 * The pace of entries. An entry costs each member and keeper that takes it a wake-up and a sync,
 * which is hundreds of times what a command costs. So the more commands the last one held, the
 * longer the next one waits, and the more so if cores are short. A lone writer never waits, and no
 * query ever does.
 */
final class GroupCommitWindow {
  /** Under load, so long at most a node goes without what nobody waits for it to have. */
  static final long SLACK_MICROS = 200_000;

  private static final long MICROS_PER_COMMAND = 3_000;
  private static final long NARROWEST_CAP_MICROS = 16_000;
  private static final long WIDEST_CAP_MICROS = 40_000;
  private static final long MICROS_PER_KEEPER = 250;
  private static final long LOADED_MICROS = 100_000;

  // Between these shares of the cores in use, the cap rises to the widest.
  private static final double SPARE_USE = 0.4;
  private static final double FULL_USE = 0.7;

  private long dueMicros = Long.MIN_VALUE;
  private long loadedUntilMicros = Long.MIN_VALUE;

  /** When the next entry with commands may be made. */
  long dueMicros() {
    return dueMicros;
  }

  /** Whether writes have lately shared an entry. Otherwise every node gets everything at once. */
  boolean isLoaded(long nowMicros) {
    return nowMicros < loadedUntilMicros;
  }

  /**
   * Hears of an entry.
   *
   * @param commands how many it holds, or 0 if it is full and more are waiting
   */
  void made(int commands, int writes, int keepers, double coreUse, long nowMicros) {
    long forKeepers = Math.min(keepers * MICROS_PER_KEEPER, WIDEST_CAP_MICROS);
    long cap = Math.max(forKeepers, NARROWEST_CAP_MICROS);
    cap +=
        (long)
            ((WIDEST_CAP_MICROS - cap)
                * Math.clamp((coreUse - SPARE_USE) / (FULL_USE - SPARE_USE), 0, 1));
    // Or a trickle of writes would get an entry each, and cost keepers more than a flood does.
    long least = commands > 0 && isLoaded(nowMicros) ? forKeepers : 0;
    dueMicros = nowMicros + Math.clamp((commands - 1) * MICROS_PER_COMMAND, least, cap);
    if (writes > 1) {
      loadedUntilMicros = nowMicros + LOADED_MICROS;
    }
  }
}

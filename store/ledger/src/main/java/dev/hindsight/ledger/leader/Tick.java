package dev.hindsight.ledger.leader;

/**
 * The time from one entry to the next. An entry costs every member and every keeper a sync, which
 * is hundreds of times what a command costs. So the more commands the last one held, the longer the
 * next one waits. A lone writer never waits, and no query ever does.
 */
final class Tick {
  private static final long MICROS_PER_COMMAND = 3_000;
  private static final long NARROWEST_CAP_MICROS = 16_000;
  private static final long WIDEST_CAP_MICROS = 40_000;
  private static final long CAP_MICROS_PER_KEEPER = 500;

  private Tick() {}

  static long micros(int commands, int keepers) {
    long cap = Math.clamp(keepers * CAP_MICROS_PER_KEEPER, NARROWEST_CAP_MICROS, WIDEST_CAP_MICROS);
    return Math.clamp((commands - 1) * MICROS_PER_COMMAND, 0, cap);
  }
}

package dev.hindsight.faults.inject;

import java.util.Locale;

/** The kinds of fault, by the names that the command line takes. */
public enum Fault {
  KILL,
  RESTART,
  PAUSE,
  LONG_PAUSE,
  PARTITION,
  ONE_WAY,
  SPLIT,
  DELAY,
  LOSS,
  CLOCK,
  CLOCK_RATE,
  FULL_DISK,
  SLOW_DISK,
  EMPTY_DISK,
  ROLLBACK,
  FLIP,
  CUT_SHORT,
  ROT,
  GATEWAY,
  LATE_COMMIT,
  STORE_DOWN,
  LEDGER_DOWN,
  PLANNERS_DOWN,
  CRASH_ALL,
  POWER_CUT,
  SURGE,
  LAYOUT,
  FLOOD,
  MISLEADING,
  SAMPLES_DELAYED,
  SAMPLES_LOST,
  SAMPLES_CUT,
  SPLIT_SHARD,
  MOVE_COPY,
  READ_ONLY_COPY,
  MIRROR,
  UPSET_CHANGE,
  ADD_STORE,
  STORE_LIFE,
  ADD_GATEWAY,
  REPLACE,
  REPLACE_LEDGER,
  DRAIN,
  REBALANCE,
  ROLLING_RESTART,
  DECAY,
  MID_ANSWER,
  HANG_UP,
  MISS_FEED,
  SPOIL_COPY,
  RELOAD,
  SLOW_LEADER,
  LOST_LEDGER,
  CRASH_AND_LOST_LEDGER,
  LOST_LEDGER_AND_GATEWAYS,
  ROLLED_BACK_LEDGER,
  OLD_LEDGER_UNDER_GATEWAYS,
  TWO_REBUILDS,
  OVERRIDE,
  WAIVE,
  OLD_LEDGER_AND_EMPTY_VOTER,
  LEDGER_MISHAP,
  RELAYS_DOWN,
  UNSYNCED_AND_LOST_LEDGER,
  MOVED_AND_LOST_LEDGER,
  FENCE,
  OUTLAST_FEED,
  AUTO_SPLIT,
  WARM_START,
  LOSE_COPIES,
  SWITCH_REUSE;

  /** They spoil the planners' links, which must carry nothing else. */
  public boolean needsOwnPlanners() {
    return this == SAMPLES_DELAYED || this == SAMPLES_LOST || this == SAMPLES_CUT;
  }

  /** They need gateways that warm up and share builds, as those of a large cluster do. */
  public boolean needsWarmup() {
    return this == WARM_START || this == LOSE_COPIES;
  }

  public boolean needsLoopDisks() {
    return this == FULL_DISK || this == SLOW_DISK || this == SLOW_LEADER || this == POWER_CUT;
  }

  /**
   * These, and all from the surge on, wait for a healthy cluster midway, or take too long to be
   * joined with others.
   */
  boolean runsAlone() {
    return this == LATE_COMMIT || this == LONG_PAUSE || compareTo(SURGE) >= 0;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

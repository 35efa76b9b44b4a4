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
  LAYOUT;

  public boolean needsLoopDisks() {
    return this == FULL_DISK || this == SLOW_DISK || this == POWER_CUT;
  }

  /** These wait for a healthy cluster midway, or take too long to be joined with others. */
  boolean runsAlone() {
    return this == LATE_COMMIT || this == LAYOUT || this == LONG_PAUSE || this == SURGE;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

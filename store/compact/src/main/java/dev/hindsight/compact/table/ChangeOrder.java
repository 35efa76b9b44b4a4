package dev.hindsight.compact.table;

/** Orders what happens within a version: clears, then deletes, then inserts. */
public final class ChangeOrder {
  private ChangeOrder() {}

  static long ofClear(long version) {
    return 4 * version;
  }

  public static long ofChange(long version, boolean inserts) {
    return 4 * version + (inserts ? 2 : 1);
  }

  /** After all of a version. */
  static long after(long version) {
    return 4 * version + 3;
  }

  static boolean isDelete(long time) {
    return (time & 3) == 1;
  }
}

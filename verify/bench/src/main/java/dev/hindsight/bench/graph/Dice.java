package dev.hindsight.bench.graph;

/** Random numbers that are functions of their arguments. */
public final class Dice {
  private Dice() {}

  /** A well-mixed hash of two numbers. */
  public static long roll(long salt, long value) {
    long mixed = salt + (value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** A number in [0, 1). */
  static double uniform(long salt, long value) {
    return (roll(salt, value) >>> 11) * 0x1.0p-53;
  }
}

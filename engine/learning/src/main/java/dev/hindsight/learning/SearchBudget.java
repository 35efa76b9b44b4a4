package dev.hindsight.learning;

/**
 * The work that searches for plans may still waste, and how many may run at once. A search that
 * wins costs nothing, and one may start while anything is left, so none is too large ever to run.
 */
final class SearchBudget {
  private static final double FIRST_MICROS = 2_000_000;
  private static final int WIDENING = 3;

  private final double mostMicros;
  private final int mostRunning;
  private double micros = FIRST_MICROS;
  private int running;

  /** How many may run at once. Only searches that keep winning may make users feel them. */
  private int width;

  private int lostInARow;

  SearchBudget(double mostMicros, int mostRunning) {
    this.mostMicros = mostMicros;
    this.mostRunning = mostRunning;
    width = mostRunning;
  }

  boolean hasRoom() {
    return running < width && micros > 0;
  }

  /** A negative amount is a charge. */
  void deposit(double amount) {
    micros = Math.min(mostMicros, micros + amount);
  }

  /** The stake is set aside until the search ends, or many could start on the same money. */
  void begin(double stake) {
    micros -= stake;
    running++;
  }

  void end(double stake) {
    running--;
    deposit(stake);
  }

  /** The trials that have been lost since the last that was won, whatever their shapes. */
  int lostInARow() {
    return lostInARow;
  }

  void won() {
    lostInARow = 0;
    width = Math.min(mostRunning, width + WIDENING);
  }

  void lost() {
    lostInARow++;
    width = Math.max(1, width - 1);
  }
}

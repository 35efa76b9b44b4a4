package dev.hindsight.text.index;

/** The query for which an index is read. Either method may throw to end it. */
public interface SearchBudget {
  /** Called every few microseconds' worth of work. */
  void pause();

  /** Hears of memory that the reading holds from now on. */
  void reserve(long bytes);
}

package dev.hindsight.text.index;

/**
 * Hears of a predicate's objects before any reader can see them. Some may be old, or never come.
 */
public interface ObjectWatcher {
  /** Of a small write. It does not block. */
  void written(int object);

  /** Of a load that is being staged. It may take seconds. */
  void staged(int[] objects);
}

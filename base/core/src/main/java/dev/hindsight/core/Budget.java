package dev.hindsight.core;

/**
 * The memory and the time that a request may spend on work which cannot move to disk or yield, such
 * as rewriting its query. The work charges what it is about to allocate.
 */
public interface Budget {
  /** For work whose size is fixed, or follows from what has been booked already. */
  Budget UNLIMITED = _ -> {};

  /** Books so many more bytes, and throws if they do not fit or the request's time is up. */
  void charge(long bytes);

  /** Throws if the request's time is up. */
  default void checkTime() {
    charge(0);
  }

  /** Books in a holding, which its owner closes. {@code deadline} throws once it has passed. */
  static Budget of(MemoryAccount.Holding memory, Runnable deadline) {
    return bytes -> {
      deadline.run();
      memory.add(bytes);
    };
  }
}

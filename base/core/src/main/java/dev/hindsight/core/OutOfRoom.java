package dev.hindsight.core;

/**
 * Something has no room just now. A gateway waits for it and begins the work again, unless the
 * request is young enough to be told. Only {@link MemoryAccount.Spent} is also a cue to move to
 * disk.
 */
public abstract class OutOfRoom extends HindsightException {
  protected OutOfRoom(String message) {
    super(ErrorCode.OVERLOADED, message);
  }

  /** Whether another try is worth making. */
  public abstract boolean isOver();
}

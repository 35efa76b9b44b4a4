package dev.hindsight.copy;

/** Stops a build or a load that would take a copy past its limit. */
final class NoRoom extends RuntimeException {
  private static final long serialVersionUID = 1;

  NoRoom() {
    super("it does not fit", null, false, false);
  }
}

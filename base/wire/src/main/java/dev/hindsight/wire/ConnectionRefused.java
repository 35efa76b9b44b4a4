package dev.hindsight.wire;

import dev.hindsight.core.HindsightException;

/** The cause of a call's failure if the node's host said that nothing listens at its address. */
public final class ConnectionRefused extends Exception {
  private static final long serialVersionUID = 1;

  public ConnectionRefused() {
    super("Connection refused", null, false, false);
  }

  public static boolean caused(Throwable failure) {
    return HindsightException.of(failure).getCause() instanceof ConnectionRefused;
  }
}

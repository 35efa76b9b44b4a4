package dev.hindsight.bench.dashboard;

import java.io.IOException;

/** Blocking requests to the server, for work that is not timed. */
@FunctionalInterface
public interface Server {
  /** The version of a reply that names none, as another engine's does. */
  long NO_VERSION = -1;

  /** A successful response. */
  record Reply(long version, byte[] body) {}

  Reply post(byte[] form) throws IOException;
}

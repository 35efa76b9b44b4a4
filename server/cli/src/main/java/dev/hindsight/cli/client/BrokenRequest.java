package dev.hindsight.cli.client;

import java.io.IOException;

/** A request that got no answer, or only part of one. The next may get one. */
public final class BrokenRequest extends IOException {
  BrokenRequest(String message, IOException cause) {
    super(message, cause);
  }
}

package dev.hindsight.storage;

import java.io.IOException;

/**
 * A new file could not be written, usually because the disk is full. Nothing that the shard had
 * before has changed, so it stays in service and tries again later.
 */
final class NotWritten extends IOException {
  NotWritten(IOException cause) {
    super(cause.getMessage(), cause);
  }
}

package dev.hindsight.cli.backup;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** A file of a backup is missing, cut short or changed, as when a copy of the folder broke off. */
final class Damaged extends HindsightException {
  /** The last version that can be read in spite of it, or -1. */
  final long intactThrough;

  Damaged(String message, long intactThrough) {
    super(
        ErrorCode.BAD_DATA,
        intactThrough < 0
            ? message
            : message + "; the backup is whole through version " + intactThrough);
    this.intactThrough = intactThrough;
  }
}

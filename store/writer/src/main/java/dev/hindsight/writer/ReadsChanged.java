package dev.hindsight.writer;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** The one {@code CONFLICT} that a write may get past by reading again. */
public final class ReadsChanged extends HindsightException {
  private final boolean inDoubt;

  ReadsChanged(String message, boolean inDoubt) {
    super(ErrorCode.CONFLICT, message);
    this.inDoubt = inDoubt;
  }

  /** Whether a forced start could yet apply this try, so that no later failure is certain. */
  public boolean isInDoubt() {
    return inDoubt;
  }
}

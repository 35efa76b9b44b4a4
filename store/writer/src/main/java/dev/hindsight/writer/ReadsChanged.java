package dev.hindsight.writer;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** The one {@code CONFLICT} that a write may get past by reading again. */
public final class ReadsChanged extends HindsightException {
  ReadsChanged(String message) {
    super(ErrorCode.CONFLICT, message);
  }
}

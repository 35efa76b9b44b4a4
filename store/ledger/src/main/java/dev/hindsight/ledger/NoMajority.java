package dev.hindsight.ledger;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** Why a command was given up early: not even a snapshot can be had, so no leader will come. */
public final class NoMajority extends HindsightException {
  public NoMajority(String message) {
    super(ErrorCode.LEDGER_UNREACHABLE, message);
  }
}

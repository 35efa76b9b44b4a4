package dev.hindsight.core;

/**
 * Admission has turned the request away. That is final: nothing moves to disk, tries another plan
 * or waits because of it. Compare {@link OutOfRoom}.
 */
public final class Refusal extends HindsightException {
  public Refusal(String message) {
    super(ErrorCode.OVERLOADED, message);
  }
}

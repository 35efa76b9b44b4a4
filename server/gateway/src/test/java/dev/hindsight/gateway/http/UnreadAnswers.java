package dev.hindsight.gateway.http;

/** Stands in for a client that reads nothing. */
public final class UnreadAnswers {
  private UnreadAnswers() {}

  /** Returns what gives the share back. */
  public static Runnable fillShareOf(Recipient recipient) {
    return ClientShares.DOWNLOADS.hold(recipient.client(), ClientShares.DOWNLOADS.poolBytes());
  }
}

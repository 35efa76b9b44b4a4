package dev.hindsight.gateway.http;

/** Stands in for a client that reads nothing. */
public final class UnreadAnswers {
  private UnreadAnswers() {}

  /** Returns what gives the share back. */
  public static Runnable fillShareOf(Recipient recipient) {
    return ClientShares.DOWNLOADS.hold(recipient.client(), ClientShares.DOWNLOADS.poolBytes());
  }

  /** The same for answers that have ended, of which none may pass the share. */
  public static Runnable fillUnreadOf(Recipient recipient) {
    return ClientShares.UNREAD.hold(recipient.client(), ClientShares.UNREAD.poolBytes());
  }
}

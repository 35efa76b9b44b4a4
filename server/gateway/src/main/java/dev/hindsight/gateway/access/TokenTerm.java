package dev.hindsight.gateway.access;

import dev.hindsight.core.Time;
import dev.hindsight.gateway.http.Exchange;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Until when one request may run on its caller's token, and on any {@link Renewal}. For any thread.
 */
public final class TokenTerm {
  /** Of a token that does not expire. */
  private static final TokenTerm ENDLESS = new TokenTerm(Caller.ANONYMOUS, null);

  private final Caller caller;
  private final @Nullable String renewalKey;
  private volatile @Nullable Instant end;

  private TokenTerm(Caller caller, @Nullable String renewalKey) {
    this.caller = caller;
    this.renewalKey = renewalKey;
    end = caller.end();
  }

  /** It begins with the end of the request's own token. */
  public static TokenTerm of(Caller caller, Exchange exchange) {
    return caller.end() == null ? ENDLESS : new TokenTerm(caller, exchange.header(Renewal.KEY));
  }

  static void requireNotPast(@Nullable Instant end) {
    if (isPast(end)) {
      throw Callers.unauthenticated("the token expired at " + end);
    }
  }

  private static boolean isPast(@Nullable Instant end) {
    return end != null && !Time.now().isBefore(end);
  }

  public void requireUnexpired() {
    requireNotPast(end);
  }

  /** Says whether the renewal is for this request, and came in time. */
  public synchronized boolean extend(Renewal renewal) {
    Instant current = end;
    if (current == null
        || isPast(current)
        || renewalKey == null
        || !renewal.covers(caller, renewalKey)) {
      return false;
    }
    Instant next = Instant.ofEpochMilli(renewal.endMillis());
    end = next.isAfter(current) ? next : current;
    return true;
  }
}

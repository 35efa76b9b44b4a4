package dev.hindsight.gateway.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.ledger.LedgerClient;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Remembers the access tokens that were good, so that a signature is checked once a minute. */
final class Users {
  private static final int MAX_REMEMBERED = 50_000;
  private static final int MAX_WAITING = 4096;
  private static final int THREADS = 2;

  private final Cache<String, Caller> verified =
      Caffeine.newBuilder()
          .maximumSize(MAX_REMEMBERED)
          .expireAfterWrite(Duration.ofMinutes(1))
          .executor(Runnable::run)
          .build();
  private final ThreadPoolExecutor verifiers =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().name("sign-on-", 0).daemon().factory(),
          (_, _) -> {
            throw new HindsightException(ErrorCode.OVERLOADED, "too many sign-ins are waiting");
          });
  private final LedgerClient ledger;
  private final LongAdder failedFetches = new LongAdder();
  private @Nullable Provider provider;

  Users(LedgerClient ledger) {
    this.ledger = ledger;
    verifiers.allowCoreThreadTimeOut(true);
  }

  /** The caller, if this token was good a moment ago and has not ended. */
  @Nullable Caller recall(String hash, @Nullable SignOn signOn) {
    Caller caller = verified.getIfPresent(hash);
    Provider.User user = caller == null ? null : caller.user();
    return user != null && signOn != null && signOn.checksAs(user.signOn()) && !hasEnded(user)
        ? caller
        : null;
  }

  /** It waits. */
  Caller verify(String token, String hash, SignOn signOn, Exchange exchange) {
    Provider.User user = exchange.await(providerOf(signOn).verify(token, verifiers));
    if (hasEnded(user)) {
      throw Callers.unauthenticated("the access token expired at " + user.end());
    }
    // A user's next token has the same identity, and so the same idempotency keys and requests.
    Caller caller = new Caller(signOn.issuer() + " " + user.subject(), user.name(), user);
    verified.put(hash, caller);
    return caller;
  }

  /** Has the keys at hand before an outage, even if nobody signs in. */
  void keepKeysFresh(SignOn signOn) {
    providerOf(signOn).keepKeysFresh();
  }

  long failedFetches() {
    return failedFetches.sum();
  }

  private static boolean hasEnded(Provider.User user) {
    return !Time.now().isBefore(user.end());
  }

  private synchronized Provider providerOf(SignOn signOn) {
    if (provider == null || !provider.signOn().checksAs(signOn)) {
      provider = new Provider(signOn, ledger, failedFetches);
    }
    return provider;
  }
}

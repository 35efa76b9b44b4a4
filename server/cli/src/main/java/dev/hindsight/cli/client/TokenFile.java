package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Renewal;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Follows a file in which another program keeps a provider's access token fresh. Each new token is
 * sent from then on, and {@linkplain Renewal renews} the requests that are running.
 */
final class TokenFile implements AutoCloseable {
  private static final long LOOK_MILLIS = 1000;
  private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(10);

  /** The second reaches a request that was on its way with the old token during the first. */
  private static final int RENEWALS_PER_TOKEN = 2;

  /** A token that is refused, or a gateway that stays silent, is tried so often. */
  private static final int MOST_TRIES = 30;

  private final Path file;
  private final String key = UUID.randomUUID().toString();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("token-file").factory());
  private volatile String token;

  // The timer's own.
  private String seen;
  private String accepted;
  private int renewalsLeft;
  private int triesLeft;

  TokenFile(Path file, String token) {
    this.file = file;
    this.token = token;
    seen = token;
    accepted = token;
  }

  /** Whether a token has the form of a provider's, and so may be followed by another. */
  static boolean isAccessToken(String token) {
    return token.matches("[\\w-]+\\.[\\w-]+\\.[\\w-]+");
  }

  void follow(GatewayClient client) {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> look(client), LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  HttpRequest.Builder sign(HttpRequest.Builder request) {
    return signed(request, token);
  }

  private HttpRequest.Builder signed(HttpRequest.Builder request, String with) {
    return request.setHeader("Authorization", "Bearer " + with).setHeader(Renewal.KEY, key);
  }

  void look(GatewayClient client) {
    try {
      String text = Files.readString(file).strip();
      if (!text.equals(seen) && isAccessToken(text)) {
        seen = text;
        renewalsLeft = RENEWALS_PER_TOKEN;
        triesLeft = MOST_TRIES;
      }
    } catch (IOException _) {
      // The file is being replaced.
    }
    if (renewalsLeft > 0 && triesLeft-- > 0) {
      renew(client);
    }
  }

  /** An outage refuses no token, since the last accepted one may have ended when it is over. */
  private void renew(GatewayClient client) {
    HttpRequest.Builder renewal =
        client
            .request("/queries/renew")
            .timeout(RENEWAL_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.noBody());
    try {
      JsonNode answer = client.json(signed(renewal, seen));
      accepted = seen;
      token = seen;
      renewalsLeft -= answer.path("silent").isEmpty() ? 1 : 0;
    } catch (IOException | HindsightException failure) {
      // A refused one may have been half written.
      boolean refused =
          failure instanceof HindsightException known
              && Set.of(401, 403).contains(known.code().httpStatus());
      token = refused ? accepted : seen;
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}

package dev.hindsight.gateway.outbound;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.engine.Deadline;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Fetches documents from allowed addresses. It blocks. */
public final class Fetcher {
  private static final int MAX_BYTES = 64 << 20;
  private static final int MAX_REDIRECTS = 5;
  private static final int CANCEL_CHECK_MILLIS = 100;
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);

  /** Virtuoso gives these, with the status 200, when it stops at its limit of rows or of time. */
  private static final Set<String> PARTIAL = Set.of("X-SPARQL-MaxRows", "X-SQL-State");

  /** Made on first use, since most gateways never fetch anything. It follows no redirect. */
  private static final class Client {
    static final HttpClient SHARED =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(10))
            .build();
  }

  /** A successful response, and the address that finally gave it. */
  public record Fetched(URI address, String mediaType, byte[] body) {}

  private final AllowedAddresses allowed;

  public Fetcher(AllowedAddresses allowed) {
    this.allowed = allowed;
  }

  /** Sends a GET, or a POST if there is a form. */
  public Fetched fetch(String address, String accept, @Nullable String form, Deadline deadline) {
    String next = address;
    String body = form;
    for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
      URI target = allowed.check(next);
      HttpRequest.Builder request =
          HttpRequest.newBuilder(target).header("Accept", accept).header("User-Agent", "Hindsight");
      if (body != null) {
        request
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(body));
      }
      HttpResponse<byte[]> response = send(request.build(), deadline);
      Optional<String> location = response.headers().firstValue("Location");
      if (response.statusCode() == 200) {
        if (PARTIAL.stream().anyMatch(name -> response.headers().firstValue(name).isPresent())) {
          throw failed(address, "it cut its answer short at its own limit");
        }
        String type = response.headers().firstValue("Content-Type").orElse("");
        return new Fetched(target, type.split(";", -1)[0].strip(), response.body());
      }
      if (!REDIRECTS.contains(response.statusCode()) || location.isEmpty()) {
        throw failed(address, "it answered with status " + response.statusCode());
      }
      try {
        next = target.resolve(location.get()).toString();
      } catch (IllegalArgumentException _) {
        throw failed(address, "it redirects to something that is not a URL");
      }
      body = response.statusCode() == 303 ? null : body;
    }
    throw failed(address, "it redirects too often");
  }

  private static HttpResponse<byte[]> send(HttpRequest request, Deadline deadline) {
    CompletableFuture<HttpResponse<byte[]>> response =
        Client.SHARED.sendAsync(
            request,
            HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_BYTES));
    try {
      while (true) {
        deadline.check();
        try {
          return response.get(CANCEL_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          // Look at the deadline again.
        }
      }
    } catch (ExecutionException failure) {
      throw failed(request.uri().toString(), String.valueOf(failure.getCause()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw failed(request.uri().toString(), "the gateway is stopping");
    } finally {
      response.cancel(true);
    }
  }

  static HindsightException failed(String address, String why) {
    return new HindsightException(ErrorCode.SERVICE_FAILED, "<" + address + "> failed: " + why);
  }
}

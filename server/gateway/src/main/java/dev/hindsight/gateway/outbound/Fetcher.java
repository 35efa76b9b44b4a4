package dev.hindsight.gateway.outbound;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.rdf.Delivery;
import dev.hindsight.rdf.References;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Fetches documents from allowed addresses. It blocks. */
public final class Fetcher {
  static final int MAX_BYTES = 64 << 20;
  private static final int MAX_REDIRECTS = 5;
  static final int CANCEL_CHECK_MILLIS = 100;
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);

  /** Virtuoso gives these, with the status 200, when it stops at its limit of rows or of time. */
  private static final Set<String> PARTIAL = Set.of("X-SPARQL-MaxRows", "X-SQL-State");

  /** Made on first use, since most gateways never fetch anything. It follows no redirect. */
  private static final class Client {
    static final HttpClient SHARED = create();

    static HttpClient create() {
      return HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(10))
          .build();
    }
  }

  /** A successful response, and the address that finally gave it. */
  public record Fetched<T>(URI address, HttpHeaders headers, T body) {
    public String mediaType() {
      return header("Content-Type").split(";", -1)[0].strip().toLowerCase(Locale.ROOT);
    }

    @Nullable String charset() {
      return Exchange.charset(header("Content-Type"));
    }

    /**
     * It has no charset, since a syntax of RDF has its own, and servers name theirs for any file.
     */
    public Delivery delivery() {
      boolean framed =
          !header("Content-Length").isEmpty()
              || header("Transfer-Encoding").equalsIgnoreCase("chunked");
      return Delivery.of(framed, mediaType(), header("Content-Encoding"), null);
    }

    /** The empty string if it has none. */
    public String header(String name) {
      return headers.firstValue(name).orElse("");
    }
  }

  private final AllowedAddresses allowed;

  public Fetcher(AllowedAddresses allowed) {
    this.allowed = allowed;
  }

  /** Refuses an address that may not be opened. */
  public void check(String address) {
    allowed.check(address);
  }

  /** Gets a whole document. */
  public Fetched<byte[]> fetch(String address, String accept, Deadline deadline) {
    try (ChargedBodies bodies = new ChargedBodies()) {
      return fetch(
          address,
          accept,
          null,
          null,
          deadline,
          HttpResponse.BodyHandlers.limiting(bodies, MAX_BYTES));
    }
  }

  /**
   * Posts a form, or with none gets a document, and returns once the answer begins. The caller
   * closes its body.
   *
   * @param credential is sent to the address's own server, and to none that it redirects to
   */
  Fetched<InputStream> open(
      String address,
      String accept,
      @Nullable String form,
      @Nullable Credential credential,
      Deadline deadline) {
    return fetch(
        address, accept, form, credential, deadline, HttpResponse.BodyHandlers.ofInputStream());
  }

  private <T> Fetched<T> fetch(
      String address,
      String accept,
      @Nullable String form,
      @Nullable Credential credential,
      Deadline deadline,
      HttpResponse.BodyHandler<T> reader) {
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
      HttpResponse<T> response =
          sendAs(
              AllowedAddresses.isSameServer(URI.create(address), target) ? credential : null,
              request,
              deadline,
              head ->
                  head.statusCode() == 200 && !isPartial(head.headers())
                      ? reader.apply(head)
                      : HttpResponse.BodySubscribers.replacing(null));
      Optional<String> location = response.headers().firstValue("Location");
      if (response.statusCode() == 200) {
        if (isPartial(response.headers())) {
          throw new Endpoints.Partial(address);
        }
        return new Fetched<>(target, response.headers(), response.body());
      }
      if (!REDIRECTS.contains(response.statusCode()) || location.isEmpty()) {
        throw failed(address, "it answered with status " + response.statusCode());
      }
      try {
        next = References.resolve(target.toString(), location.get());
      } catch (IllegalArgumentException _) {
        throw failed(address, "it redirects to something that is not a URL");
      }
      body = response.statusCode() == 303 ? null : body;
    }
    throw failed(address, "it redirects too often");
  }

  private static <T> HttpResponse<T> sendAs(
      @Nullable Credential credential,
      HttpRequest.Builder request,
      Deadline deadline,
      HttpResponse.BodyHandler<T> reader) {
    if (credential == null) {
      return send(request.build(), deadline, reader);
    }
    HttpRequest first = request.setHeader("Authorization", credential.header()).build();
    HttpResponse<T> response = send(first, deadline, reader);
    return response.statusCode() != 401
        ? response
        : credential
            .answer(response.headers().allValues("WWW-Authenticate"), first.method(), first.uri())
            .map(
                answer ->
                    send(request.setHeader("Authorization", answer).build(), deadline, reader))
            .orElse(response);
  }

  private static boolean isPartial(HttpHeaders headers) {
    return PARTIAL.stream().anyMatch(name -> headers.firstValue(name).isPresent());
  }

  /**
   * A server may close a kept connection just as it is used again. Every request here only reads,
   * so one that got no answer is repeated, by a client that has kept no connection.
   */
  private static <T> HttpResponse<T> send(
      HttpRequest request, Deadline deadline, HttpResponse.BodyHandler<T> reader) {
    AtomicBoolean answered = new AtomicBoolean();
    try {
      try {
        return await(
            Client.SHARED.sendAsync(
                request,
                head -> {
                  answered.set(true);
                  return reader.apply(head);
                }),
            deadline);
      } catch (ExecutionException failure) {
        if (answered.get() || isUnreachable(failure.getCause())) {
          throw failure;
        }
      }
      HttpClient fresh = Client.create();
      try {
        return await(fresh.sendAsync(request, reader), deadline);
      } finally {
        // It ends once the body has been read or closed.
        fresh.shutdown();
      }
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof HindsightException noRoom) {
        throw noRoom;
      }
      throw failed(request.uri().toString(), describe(failure.getCause()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw failed(request.uri().toString(), "the gateway is stopping");
    }
  }

  private static <T> T await(CompletableFuture<T> response, Deadline deadline)
      throws ExecutionException, InterruptedException {
    try {
      while (true) {
        deadline.check();
        try {
          return response.get(CANCEL_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          // Look at the deadline again.
        }
      }
    } finally {
      if (!response.isDone()) {
        response.cancel(true);
      }
    }
  }

  private static boolean isUnreachable(@Nullable Throwable cause) {
    return cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
  }

  private static String describe(@Nullable Throwable cause) {
    return switch (cause) {
      case Throwable other when isUnreachable(other) -> "it cannot be reached";
      case Throwable other when other.getMessage() != null -> other.getMessage();
      case null, default -> "the connection broke";
    };
  }

  static HindsightException failed(String address, String why) {
    return new HindsightException(ErrorCode.SERVICE_FAILED, "<" + address + "> failed: " + why);
  }
}

package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.ConfigJson;
import dev.hindsight.node.config.Usage;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to a cluster's gateways. Any answer but a success is thrown, with the gateway's
 * reason. A request goes on to another gateway only if it has not been sent.
 */
public final class GatewayClient implements AutoCloseable {
  private static final int MAX_PROBLEM_BYTES = 64 << 10;
  private static final int PROBE_MILLIS = 4_000;

  private final List<String> bases;
  private final GatewayChoice gateways;
  private final String token;
  private final HttpClient http;
  private final Map<String, String> headers;
  private final @Nullable SilenceLimit silence;
  private @Nullable TokenFile tokenFile;

  /** {@code urls} has the addresses of one or more gateways, with commas between them. */
  public GatewayClient(String urls, @Nullable String token, @Nullable Path authority)
      throws IOException {
    bases = Stream.of(urls.split(",", -1)).map(GatewayClient::baseOf).distinct().toList();
    gateways = new GatewayChoice(bases, this::isReady);
    this.token = token == null ? "" : token.strip();
    Usage.require(this.token.matches("[!-~]*"), "the token has characters that no token has");
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(10));
    if (authority != null) {
      SslContextBuilder trusting =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(authority.toFile());
      builder.sslContext(((JdkSslContext) trusting.build()).context());
    }
    this.http = builder.build();
    headers = Map.of();
    silence = null;
  }

  private GatewayClient(
      GatewayClient other, Map<String, String> headers, @Nullable SilenceLimit silence) {
    bases = other.bases;
    gateways = other.gateways;
    token = other.token;
    tokenFile = other.tokenFile;
    http = other.http;
    this.headers = headers;
    this.silence = silence;
  }

  /** Says that its token came from a file. If that was an access token, it takes later ones too. */
  GatewayClient following(Path file) {
    if (TokenFile.isAccessToken(token) && Files.isRegularFile(file)) {
      tokenFile = new TokenFile(file, token);
      tokenFile.follow(this);
    }
    return this;
  }

  private static String baseOf(String given) {
    String url = given.strip();
    Usage.require(
        url.matches("https?://[^/?#\\s]+[^?#\\s]*"),
        "'" + url + "' is not a gateway's address, such as http://127.0.0.1:7070");
    return url.replaceFirst("(/sparql|/update)?/*$", "");
  }

  private CompletableFuture<Boolean> isReady(String base) {
    HttpRequest probe =
        HttpRequest.newBuilder(URI.create(base + "/ready?stores=any&roles=spare"))
            .timeout(Duration.ofMillis(PROBE_MILLIS))
            .build();
    return http.sendAsync(probe, HttpResponse.BodyHandlers.discarding())
        .thenApply(response -> response.statusCode() == 200);
  }

  /** One whose requests have these headers. It shares this one's connections, and its end. */
  public GatewayClient with(Map<String, String> given) {
    return new GatewayClient(this, given, silence);
  }

  /**
   * A client on this one's connections, with a {@link SilenceLimit}, for requests that are safe to
   * send again.
   */
  public GatewayClient givingUpAfter(Duration firstSilence) {
    return new GatewayClient(this, headers, new SilenceLimit(firstSilence));
  }

  /** Starts a request. Parameters whose value is null are left out. */
  public HttpRequest.Builder request(String path, @Nullable Object... namesAndValues) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (int i = 0; i < namesAndValues.length; i += 2) {
      Object value = namesAndValues[i + 1];
      for (Object each : value instanceof List<?> all ? all : Stream.ofNullable(value).toList()) {
        query.add(namesAndValues[i] + "=" + escape(each.toString()));
      }
    }
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url() + path + query));
    headers.forEach(request::header);
    if (tokenFile != null) {
      return tokenFile.sign(request);
    }
    return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
  }

  static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** The caller reads and closes the body. One that is cut short fails when read. */
  public HttpResponse<InputStream> send(HttpRequest.Builder request) throws IOException {
    return send(request, 0);
  }

  private HttpResponse<InputStream> send(HttpRequest.Builder request, long bytes)
      throws IOException {
    String target = request.build().uri().toString().substring(url().length());
    List<GatewayChoice.Gateway> tried = new ArrayList<>();
    while (true) {
      GatewayChoice.Gateway gateway = choose(tried);
      tried.add(gateway);
      AtomicBoolean inHand = new AtomicBoolean(true);
      Runnable end =
          () -> {
            if (inHand.getAndSet(false)) {
              gateways.giveBack(gateway);
            }
          };
      try {
        return sendTo(
            gateway.base, request.copy().uri(URI.create(gateway.base + target)), bytes, end);
      } catch (IOException failure) {
        end.run();
        gateways.failed(gateway);
        if (!isUnsent(failure.getCause()) || tried.size() == bases.size()) {
          throw failure;
        }
      }
    }
  }

  private GatewayChoice.Gateway choose(List<GatewayChoice.Gateway> tried) throws IOException {
    try {
      return gateways.take(tried);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", interrupted);
    }
  }

  private static boolean isUnsent(@Nullable Throwable cause) {
    return cause instanceof ConnectException
        || cause instanceof HttpConnectTimeoutException
        || cause instanceof SSLHandshakeException;
  }

  /** {@code end} runs when the response's body is closed. */
  private HttpResponse<InputStream> sendTo(
      String base, HttpRequest.Builder request, long bytes, Runnable end) throws IOException {
    String path = request.build().uri().getPath();
    if (silence != null) {
      request.timeout(silence.of(path, bytes));
    }
    HttpResponse<InputStream> response;
    try {
      response =
          http.send(
              request.build(),
              _ ->
                  BodySubscribers.mapping(
                      BodySubscribers.ofInputStream(),
                      body ->
                          closingWith(end, silence == null ? body : silence.watch(path, body))));
    } catch (ConnectException | HttpConnectTimeoutException failure) {
      throw new BrokenRequest("no gateway answers at " + String.join(" or ", bases), failure);
    } catch (SSLHandshakeException failure) {
      if (Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
          .anyMatch(CertificateException.class::isInstance)) {
        throw new IOException(
            "cannot trust %s (is --authority right?): %s".formatted(base, failure.getMessage()),
            failure);
      }
      throw new BrokenRequest(
          "the handshake with %s failed: %s".formatted(base, failure.getMessage()), failure);
    } catch (IOException failure) {
      if (silence != null && failure instanceof HttpTimeoutException) {
        throw silence.passed(path);
      }
      throw brokeOff(base, failure);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", interrupted);
    }
    if (response.statusCode() / 100 != 2) {
      try (InputStream body = response.body()) {
        throw problem(base, response, body.readNBytes(MAX_PROBLEM_BYTES));
      }
    }
    if (Stream.of("Content-Length", "Transfer-Encoding")
        .allMatch(name -> response.headers().firstValue(name).isEmpty())) {
      response.body().close();
      throw new IOException(
          base + " answers with neither a length nor chunks, so a part would pass for the whole");
    }
    return response;
  }

  private static InputStream closingWith(Runnable end, InputStream body) {
    return new FilterInputStream(body) {
      @Override
      public void close() throws IOException {
        end.run();
        super.close();
      }
    };
  }

  /** An empty body is a missing node. */
  public JsonNode json(HttpRequest.Builder request) throws IOException {
    if (!request.build().method().equals("GET")) {
      return json(request, 0);
    }
    // Most commands begin with a listing, which a busy gateway may refuse for a moment.
    return Transfers.withRetries(
        "Asking again",
        failure ->
            failure instanceof HindsightException known && known.code() == ErrorCode.OVERLOADED,
        () -> json(request, 0));
  }

  /** The JSON answer to a load of so many bytes, which takes its time. */
  public JsonNode json(HttpRequest.Builder request, long bytes) throws IOException {
    try (InputStream body = send(request.setHeader("Accept", "application/json"), bytes).body()) {
      // Closing a body before its end would close a connection that the next request may have.
      return ConfigJson.MAPPER.readTree(readAll(body));
    }
  }

  private byte[] readAll(InputStream body) throws BrokenRequest {
    try {
      return body.readAllBytes();
    } catch (IOException failure) {
      throw brokeOff(String.join(" or ", bases), failure);
    }
  }

  private static BrokenRequest brokeOff(String base, IOException failure) {
    return new BrokenRequest(
        "the request to %s broke off, with its outcome unknown: %s"
            .formatted(base, failure.getMessage()),
        failure);
  }

  /** Whether anything listens at any of the addresses, though it may never answer. */
  public boolean takesConnections() {
    return bases.stream().anyMatch(GatewayClient::takesConnections);
  }

  private static boolean takesConnections(String base) {
    URI address = URI.create(base);
    int usualPort = base.startsWith("https") ? 443 : 80;
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(
              address.getHost(), address.getPort() < 0 ? usualPort : address.getPort()),
          PROBE_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** The first gateway's base address. */
  public String url() {
    return bases.getFirst();
  }

  private static HindsightException problem(String base, HttpResponse<?> response, byte[] body)
      throws IOException {
    try {
      JsonNode problem = ConfigJson.MAPPER.readTree(body);
      ErrorCode code = ErrorCode.valueOf(problem.path("code").asText());
      return new HindsightException(code, problem.path("detail").asText() + " [" + code + "]");
    } catch (JsonProcessingException | IllegalArgumentException notOurs) {
      return new HindsightException(
          ErrorCode.SERVICE_FAILED, explainForeign(base, response), notOurs);
    }
  }

  /** Explains a failure that no gateway has worded. */
  private static String explainForeign(String base, HttpResponse<?> response) {
    int status = response.statusCode();
    String said = base + " answered with HTTP status " + status;
    if (status < 502 || status > 504) {
      return said + ", which is not a gateway's answer; check the address, and any proxy there";
    }
    return said
        + ": the proxy there got no answer from a gateway, which may be down or restarting"
        + (response.request().method().equals("GET")
            ? ""
            : ". If this was a write, it may or may not have been applied");
  }

  @Override
  public void close() {
    if (tokenFile != null) {
      tokenFile.close();
    }
    http.shutdownNow();
  }
}

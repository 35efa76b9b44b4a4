package dev.hindsight.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStream;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.RunClock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The HTTP client. It sends each request once, and turns whatever happens into an exchange. */
public final class Gateways implements AutoCloseable {
  private static final int CROWDED_REQUESTS = 30;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Takes the lines of a successful response. */
  interface Lines {
    void accept(String line) throws InterruptedException;
  }

  /**
   * What to send.
   *
   * @param target the path and parameters, ending with ? or &amp;
   * @param headers names and values
   */
  record Request(String method, String target, List<String> headers, String body) {
    /** Responses about the cluster itself name no version. */
    boolean isAboutData() {
      return Stream.of(
                  "/tokens",
                  "/queries",
                  "/metrics",
                  "/copies",
                  "/stores",
                  "/explain",
                  "/shapes",
                  "/standby")
              .noneMatch(target::startsWith)
          && !(method.equals("PUT") && target.startsWith("/sources"));
    }
  }

  record Text(Exchange exchange, String body) {}

  /** A 304 is an exchange that has succeeded, with no lines. */
  record Reply(Exchange exchange, String planSource, String served, String tag, boolean unchanged) {
    Reply(Exchange exchange) {
      this(exchange, "", "", "", false);
    }
  }

  private record Target(URI address, AtomicInteger inFlight) {}

  /** Requests accept these in turn. */
  private static final List<String> CODINGS = List.of("identity", "zstd", "gzip");

  private final AtomicInteger sent = new AtomicInteger();

  /** By number. Those that were added follow the first ones, and stay when they are retired. */
  private final List<Target> targets = new CopyOnWriteArrayList<>();

  private volatile List<Integer> inUse = List.of();
  private final @Nullable String token;
  private final RunClock clock;
  private final HttpClient client;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public Gateways(
      List<URI> addresses, @Nullable String token, @Nullable Path authority, RunClock clock)
      throws IOException, GeneralSecurityException {

    this.token = token;
    this.clock = clock;
    addresses.forEach(this::add);
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(Duration.ofSeconds(Exchange.DEADLINE_SECONDS))
            .sslContext(authority == null ? SSLContext.getDefault() : trusting(authority))
            .executor(threads)
            .build();
  }

  private static SSLContext trusting(Path authority) throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      trusted.setCertificateEntry(
          "cluster", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  /** Begins to use a gateway, and gives its number. */
  public synchronized int add(URI address) {
    targets.add(new Target(address, new AtomicInteger()));
    inUse = Stream.concat(inUse.stream(), Stream.of(targets.size() - 1)).toList();
    return inUse.getLast();
  }

  /** Sends it no more requests, as a load balancer would, and waits for those that it has. */
  public synchronized void retire(int gateway) throws InterruptedException {
    inUse = inUse.stream().filter(other -> other != gateway).toList();
    do {
      Thread.sleep(Duration.ofSeconds(1));
    } while (targets.get(gateway).inFlight().get() > 0);
  }

  /** Uses a gateway that was retired again. */
  public synchronized void takeBack(int gateway) {
    inUse = Stream.concat(inUse.stream(), Stream.of(gateway)).distinct().sorted().toList();
  }

  List<Integer> inUse() {
    return inUse;
  }

  URI address(int gateway) {
    return targets.get(gateway).address();
  }

  /** Any gateway, unless it has stopped answering and another has not. */
  int choose() {
    List<Integer> choices = new ArrayList<>(inUse);
    Collections.shuffle(choices, ThreadLocalRandom.current());
    return choices.stream()
        .filter(gateway -> targets.get(gateway).inFlight().get() < CROWDED_REQUESTS)
        .findFirst()
        .orElse(choices.getFirst());
  }

  /** Sends a request that is not about data. */
  Text manage(int gateway, String method, String path, String json) throws InterruptedException {
    List<String> lines = new CopyOnWriteArrayList<>();
    Request request =
        new Request(
            method,
            path.endsWith("&") ? path : path + "?",
            List.of("Content-Type", "application/json"),
            json);
    return new Text(
        send(gateway, request, Exchange.DEADLINE_SECONDS, lines::add).exchange(),
        String.join("\n", lines));
  }

  /** Sends a query or an update with a token of its own. */
  Exchange present(int gateway, String secret, String kind, String text)
      throws InterruptedException {
    List<String> headers =
        List.of("Authorization", "Bearer " + secret, "Content-Type", "application/sparql-" + kind);
    Request request = new Request("POST", "/sparql?", headers, text);
    return send(gateway, request, Exchange.DEADLINE_SECONDS, _ -> {}).exchange();
  }

  /** Has each gateway drop what it has learned of a query's shape. */
  void forgetShape(String query) throws IOException, InterruptedException {
    for (int gateway : inUse) {
      String explain = "/explain?query=" + URLEncoder.encode(query, UTF_8) + "&";
      String shape =
          JSON.readTree(manage(gateway, "GET", explain, "").body()).path("shape").asText();
      manage(gateway, "POST", "/shapes/" + shape + "/forget", "");
    }
  }

  /** The names of the cluster's stores, or none if the gateway does not say. */
  List<String> stores(int gateway) throws IOException, InterruptedException {
    return JSON.readTree(manage(gateway, "GET", "/stores", "").body())
        .path("stores")
        .valueStream()
        .map(store -> store.path("name").asText())
        .toList();
  }

  /** Sends one request. An interrupt closes its connection. */
  Reply send(int gateway, Request request, int deadlineSeconds, Lines lines)
      throws InterruptedException {
    AtomicInteger inFlight = targets.get(gateway).inFlight();
    inFlight.incrementAndGet();
    try {
      return sendUncounted(gateway, request, deadlineSeconds, lines);
    } finally {
      inFlight.decrementAndGet();
    }
  }

  /**
   * Sends one request of a fault's own clients, which keep a gateway busy on purpose. They must not
   * make {@link #choose} send all others to the gateway that is away.
   */
  Reply sendUncounted(int gateway, Request request, int deadlineSeconds, Lines lines)
      throws InterruptedException {
    URI uri = address(gateway).resolve(request.target() + "timeout=" + deadlineSeconds);
    HttpRequest.Builder http =
        HttpRequest.newBuilder(uri)
            .headers(request.headers().toArray(String[]::new))
            .method(request.method(), HttpRequest.BodyPublishers.ofString(request.body()));
    if (token != null && !request.headers().contains("Authorization")) {
      http.header("Authorization", "Bearer " + token);
    }
    http.header(
        "Accept-Encoding", CODINGS.get(Math.floorMod(sent.getAndIncrement(), CODINGS.size())));
    long start = clock.micros();
    Future<Reply> reply =
        threads.submit(() -> exchange(request, http.build(), start, gateway, lines));
    try {
      return reply.get(2L * deadlineSeconds, TimeUnit.SECONDS);
    } catch (TimeoutException silence) {
      return failed(start, gateway, Exchange.SILENT, "");
    } catch (ExecutionException failure) {
      String code =
          switch (failure.getCause()) {
            case ConnectException _, HttpConnectTimeoutException _ -> Exchange.NO_CONNECTION;
            case ZipException _, ZstdIOException _ -> Exchange.MALFORMED;
            case IOException _ -> Exchange.BROKEN;
            case null, default -> Exchange.MALFORMED;
          };
      return failed(start, gateway, code, String.valueOf(failure.getCause()));
    } finally {
      reply.cancel(true);
    }
  }

  /** Sends all of a load but its end, over plain HTTP, and closes the connection. */
  void hangUp(int gateway, String lines, boolean chunked) throws InterruptedException {
    URI address = address(gateway);
    int length = lines.getBytes(UTF_8).length;
    String rest =
        chunked
            ? "Transfer-Encoding: chunked\r\n\r\n"
                + Integer.toHexString(length)
                + "\r\n"
                + lines
                + "\r\n"
            : "Content-Length: " + (length + 1) + "\r\n\r\n" + lines;
    String request =
        "POST /load HTTP/1.1\r\nHost: "
            + address.getAuthority()
            + "\r\nContent-Type: application/n-quads\r\n"
            + rest;
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      Thread.sleep(ThreadLocalRandom.current().nextInt(500));
    } catch (IOException refused) {
      // A gateway that refuses a load need not read it.
    }
  }

  private Reply exchange(Request request, HttpRequest http, long start, int gateway, Lines lines)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> response =
        client.send(http, HttpResponse.BodyHandlers.ofInputStream());
    Function<String, String> header = name -> response.headers().firstValue(name).orElse("");
    int status = response.statusCode();
    try (var body = new BufferedReader(new InputStreamReader(decoded(response), UTF_8))) {
      // A graph that holds no triple does not exist.
      if (status == 404 && request.isAboutData() && request.method().equals("GET")) {
        long version = Long.parseLong(header.apply("Hindsight-Version"));
        return new Reply(new Exchange(start, clock.micros(), gateway, 200, "", "", "", version));
      }
      boolean unchanged = status == 304 && request.headers().contains("If-None-Match");
      if (status == 200 || status == 201 || unchanged) {
        for (String line = body.readLine(); line != null; line = body.readLine()) {
          lines.accept(line);
        }
        long version =
            request.isAboutData() ? Long.parseLong(header.apply("Hindsight-Version")) : 0;
        return new Reply(
            new Exchange(
                start, clock.micros(), gateway, unchanged ? 200 : status, "", "", "", version),
            header.apply("Hindsight-Plan-Source"),
            header.apply("Hindsight-Served"),
            header.apply("ETag"),
            unchanged);
      }
      String text = body.readAllAsString();
      if (!header.apply("Content-Type").startsWith("application/problem+json")
          || (status == 429 && header.apply("Retry-After").isEmpty())) {
        return failed(start, gateway, Exchange.MALFORMED, status + " " + text);
      }
      JsonNode problem = JSON.readTree(text);
      return new Reply(
          new Exchange(
              start,
              clock.micros(),
              gateway,
              status,
              problem.path("code").asText(),
              problem.path("outcome").asText(),
              problem.path("detail").asText(),
              0));
    }
  }

  private static InputStream decoded(HttpResponse<InputStream> response) throws IOException {
    return switch (response.headers().firstValue("Content-Encoding").orElse("")) {
      case "zstd" -> new ZstdInputStream(response.body());
      case "gzip" -> new GZIPInputStream(response.body());
      default -> response.body();
    };
  }

  private Reply failed(long start, int gateway, String code, String detail) {
    return new Reply(new Exchange(start, clock.micros(), gateway, 0, code, "", detail, 0));
  }

  @Override
  public void close() {
    client.shutdownNow();
    threads.shutdownNow();
  }
}

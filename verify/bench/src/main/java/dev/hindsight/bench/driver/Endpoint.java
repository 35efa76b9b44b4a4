package dev.hindsight.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.dashboard.Server;
import dev.hindsight.bench.traffic.Query;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A SPARQL endpoint and how to reach it, with blocking requests for work that is not timed. */
public final class Endpoint {
  public static final String FORM = "application/x-www-form-urlencoded";
  static final String RESULTS = "application/sparql-results+json";
  private static final int CONNECT_MILLIS = 10_000;
  private static final int QUERY_MILLIS = 60_000;

  /** Longer than a gateway's usual deadline. */
  private static final int SILENCE_MILLIS = 330_000;

  /** Writes a request's body. */
  @FunctionalInterface
  public interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  private final URI address;
  private final @Nullable String token;
  private final @Nullable SslContext tls;
  private final @Nullable SSLSocketFactory tlsSockets;

  /** An address with no path is a gateway's, and stands for its {@code /sparql}. */
  public Endpoint(URI url, @Nullable String token, @Nullable Path caFile) throws IOException {
    if (url.getHost() == null || !Set.of("http", "https").contains("" + url.getScheme())) {
      throw new IllegalArgumentException("not an http or https address: " + url);
    }
    if (token != null && !token.matches("[!-~]+")) {
      throw new IllegalArgumentException("a token is printable ASCII without spaces");
    }
    this.address = url.getRawPath().length() <= 1 ? url.resolve("/sparql") : url;
    this.token = token;
    SslContextBuilder builder = SslContextBuilder.forClient();
    if (caFile != null) {
      builder.trustManager(caFile.toFile());
    }
    this.tls = url.getScheme().equals("https") ? builder.build() : null;
    this.tlsSockets =
        tls == null
            ? null
            : ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build())
                .context()
                .getSocketFactory();
  }

  public String host() {
    return address.getHost();
  }

  int port() {
    return address.getPort() >= 0 ? address.getPort() : tls != null ? 443 : 80;
  }

  @Nullable SslContext tls() {
    return tls;
  }

  /** The path of queries, ready for more parameters if {@code open}. */
  String target(boolean open) {
    String query = address.getRawQuery();
    return address.getRawPath()
        + (query == null ? (open ? "?" : "") : "?" + query + (open ? "&" : ""));
  }

  /** What follows the target in every request, up to the headers about a body. */
  String headers() {
    return " HTTP/1.1\r\nHost: %s:%d\r\nAccept: %s\r\n%s"
        .formatted(
            host(),
            port(),
            RESULTS,
            token == null ? "" : "Authorization: Bearer " + token + "\r\n");
  }

  String readinessRequest() {
    return "GET " + address.resolve("ready").getRawPath() + "?stores=any" + headers() + "\r\n";
  }

  /** The answer to a query, or null if the response is not a complete result. */
  public @Nullable Answer ask(Query query, String moreFields) throws IOException {
    HttpURLConnection connection = open(address);
    connection.setReadTimeout(QUERY_MILLIS);
    byte[] body =
        whole(
            send(
                connection,
                FORM,
                out -> {
                  out.write(query.form());
                  out.write(moreFields.getBytes(UTF_8));
                }));
    return query.read(body, body.length);
  }

  /** Posts each form to the next of the endpoints. */
  public static Server inTurn(List<Endpoint> endpoints) {
    AtomicInteger turn = new AtomicInteger();
    return form -> {
      Endpoint endpoint = endpoints.get(Math.floorMod(turn.getAndIncrement(), endpoints.size()));
      HttpURLConnection connection = endpoint.open(endpoint.address);
      connection.setReadTimeout(QUERY_MILLIS);
      byte[] body = whole(send(connection, FORM, out -> out.write(form)));
      return new Server.Reply(version(connection.getHeaderField("Hindsight-Version")), body);
    };
  }

  static long version(@Nullable String header) {
    return header == null ? Server.NO_VERSION : Long.parseLong(header);
  }

  /** Streams a body to a path beside the query path, such as {@code load?store=a}. */
  public void stream(String relative, String contentType, Body body) throws IOException {
    HttpURLConnection connection = open(address.resolve(relative));
    connection.setChunkedStreamingMode(1 << 16);
    connection.setRequestProperty("Accept", "application/json");
    whole(send(connection, contentType, body));
  }

  /** Posts a body to a path beside the query path, and copies the response as it arrives. */
  public void post(
      String relative, String contentType, String accept, byte[] body, OutputStream answer)
      throws IOException {
    HttpURLConnection connection = open(address.resolve(relative));
    connection.setRequestProperty("Accept", accept);
    connection.setReadTimeout(SILENCE_MILLIS);
    try (InputStream in = send(connection, contentType, out -> out.write(body))) {
      in.transferTo(answer);
    }
  }

  /** The text at a path beside the query path. */
  public String get(String relative) throws IOException {
    return request("GET", relative);
  }

  /** The response to a request without a body, to a path beside the query path. */
  public String request(String method, String relative) throws IOException {
    HttpURLConnection connection = open(address.resolve(relative));
    connection.setRequestMethod(method);
    connection.setReadTimeout(QUERY_MILLIS);
    connection.setRequestProperty("Accept", "*/*");
    return new String(whole(response(connection)), UTF_8);
  }

  @Override
  public String toString() {
    return address.toString();
  }

  private HttpURLConnection open(URI uri) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tlsSockets);
    }
    if (token != null) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    connection.setRequestProperty("Accept", RESULTS);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_MILLIS);
    return connection;
  }

  private static InputStream send(HttpURLConnection connection, String contentType, Body body)
      throws IOException {
    connection.setDoOutput(true);
    connection.setRequestProperty("Content-Type", contentType);
    try (OutputStream out = connection.getOutputStream()) {
      body.writeTo(out);
    } catch (IOException failed) {
      throw new IOException(
          "cannot send to " + connection.getURL() + ": " + failed.getMessage(), failed);
    }
    return response(connection);
  }

  private static InputStream response(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    InputStream in = status < 400 ? connection.getInputStream() : connection.getErrorStream();
    if (status / 100 != 2) {
      byte[] body = in == null ? new byte[0] : whole(in);
      throw new IOException(
          connection.getURL() + " answered " + excerpt(status, body, body.length));
    }
    return in;
  }

  private static byte[] whole(InputStream response) throws IOException {
    try (response) {
      return response.readAllBytes();
    }
  }

  /** An error response in one short line. */
  static String excerpt(int status, byte[] body, int length) {
    return status
        + " "
        + new String(body, 0, Math.min(length, 300), UTF_8).replaceAll("[\\s\\p{Cntrl}]+", " ");
  }
}

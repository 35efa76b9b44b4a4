package dev.hindsight.gateway.routes;

import dev.hindsight.gateway.http.Exchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the web console from the resources under {@code console/}. They hold no data. */
final class ConsoleFiles {
  /** No segment starts with a dot, so no path leaves the folder. */
  private static final Pattern PATH = Pattern.compile("(/[\\w-][\\w.-]*+){1,8}");

  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:;"
          + " connect-src 'self'; form-action 'none'; frame-ancestors 'none'; base-uri 'none'";
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "json", "application/json",
          "svg", "image/svg+xml",
          "png", "image/png",
          "ico", "image/x-icon",
          "woff2", "font/woff2");
  private static final Map<String, byte[]> FOUND = new ConcurrentHashMap<>();

  private ConsoleFiles() {}

  static void serve(Exchange exchange) {
    String path = exchange.path().equals("/") ? "/index.html" : exchange.path();
    String type = TYPES.get(path.substring(path.lastIndexOf('.') + 1));
    byte[] file =
        type != null && PATH.matcher(path).matches()
            ? FOUND.computeIfAbsent(path, ConsoleFiles::read)
            : null;
    if (type == null || file == null) {
      throw Route.notFound(exchange);
    }
    exchange.allow("GET", "HEAD");
    exchange
        .response()
        .header(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
        .send(200, type, file);
  }

  private static byte @Nullable [] read(String path) {
    try (InputStream file = ConsoleFiles.class.getResourceAsStream("/console" + path)) {
      return file == null ? null : file.readAllBytes();
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}

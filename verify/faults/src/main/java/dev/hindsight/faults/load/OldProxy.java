package dev.hindsight.faults.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;

/**
 * Passes GET requests to a gateway in HTTP/1.0, as nginx does unless told otherwise. It hides every
 * broken answer, by passing on what came as if it were whole. It also drops the second half of the
 * first export's lines.
 */
public final class OldProxy implements AutoCloseable {
  private static final String END_OF_HEAD = "\r\n\r\n";
  private static final List<String> PASSED = List.of("Content-Type", "Hindsight-Version");

  private final URI gateway;
  private final HttpServer server;
  private boolean hasCut;

  public OldProxy(URI gateway) throws IOException {
    this.gateway = gateway;
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::pass);
    server.start();
  }

  public String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void pass(HttpExchange exchange) throws IOException {
    String answer = ask(exchange.getRequestURI());
    int end = answer.indexOf(END_OF_HEAD);
    if (end < 0) {
      throw new IOException("the gateway gave no answer");
    }
    List<String> head = answer.substring(0, end).lines().toList();
    for (String line : head) {
      String[] field = line.split(": ", 2);
      if (PASSED.stream().anyMatch(field[0]::equalsIgnoreCase)) {
        exchange.getResponseHeaders().set(field[0], field[1]);
      }
    }
    int status = Integer.parseInt(head.getFirst().split(" ", -1)[1]);
    String body = answer.substring(end + END_OF_HEAD.length());
    if (status == 200 && !hasCut && exchange.getRequestURI().getPath().equals("/data")) {
      hasCut = true;
      body = body.substring(0, body.lastIndexOf('\n', body.length() / 2) + 1);
    }
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(ISO_8859_1));
    exchange.close();
  }

  private String ask(URI target) {
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    try (Socket socket = new Socket(gateway.getHost(), gateway.getPort())) {
      socket
          .getOutputStream()
          .write(("GET " + target + " HTTP/1.0" + END_OF_HEAD).getBytes(ISO_8859_1));
      socket.getInputStream().transferTo(answer);
    } catch (IOException _) {
      // What came so far is the answer.
    }
    return answer.toString(ISO_8859_1);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}

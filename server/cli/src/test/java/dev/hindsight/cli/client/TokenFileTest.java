package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.core.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TokenFileTest {
  private volatile ErrorCode answer = ErrorCode.NOT_READY;

  private void refuse(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] problem = ("{\"code\":\"" + answer + "\"}").getBytes(UTF_8);
      exchange.sendResponseHeaders(answer.httpStatus(), problem.length);
      exchange.getResponseBody().write(problem);
    }
  }

  private static String sentAfterALook(TokenFile tokens, GatewayClient client) {
    tokens.look(client);
    return tokens.sign(client.request("/")).build().headers().firstValue("Authorization").get();
  }

  @Test
  void aNewTokenIsSentThroughAnOutageButNotOnceItIsRefused(@TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("token"), "a.b.second");
    HttpServer gateway = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    gateway.createContext("/", this::refuse);
    gateway.start();
    try (TokenFile tokens = new TokenFile(file, "a.b.first");
        GatewayClient client =
            new GatewayClient("http://127.0.0.1:" + gateway.getAddress().getPort(), null, null)) {
      try {
        assertEquals("Bearer a.b.second", sentAfterALook(tokens, client));
        answer = ErrorCode.UNAUTHENTICATED;
        assertEquals("Bearer a.b.first", sentAfterALook(tokens, client));
      } finally {
        gateway.stop(0);
      }
      Files.writeString(file, "a.b.third");
      assertEquals("Bearer a.b.third", sentAfterALook(tokens, client));
    }
  }
}

package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hindsight update}. */
@Command(name = "update", description = "Run a SPARQL update. It applies whole or not at all.")
public final class UpdateCommand implements Callable<Integer> {
  @Mixin GatewayOptions gateway = new GatewayOptions();
  @Mixin TextOptions text = new TextOptions();

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "An update that is sent again with the same key applies once.")
  @Nullable String key;

  @Override
  public Integer call() throws IOException {
    try (GatewayClient client = gateway.connect()) {
      HttpRequest.Builder request =
          client
              .request("/update", "timeout", text.timeout)
              .header("Content-Type", "application/sparql-update")
              .POST(text.body());
      JsonNode answer =
          client.json(key == null ? request : request.header("Idempotency-Key", inAscii(key)));
      Omissions.report(answer);
      System.out.println("Committed at version " + answer.path("version").asLong());
    }
    return 0;
  }

  /** Java's client would send a question mark for any other character. */
  private static String inAscii(String key) {
    return key.matches("[ -~]*") ? key : GatewayClient.escape(key);
  }
}

package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.node.config.TextFiles;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which gateway to use, and with what credentials. */
public final class GatewayOptions {
  public static final int DEFAULT_PORT = 7070;

  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:HINDSIGHT_URL:-http://127.0.0.1:" + DEFAULT_PORT + "}",
      description =
          "A gateway's base address, or several with commas between them. Default: $HINDSIGHT_URL, or http://127.0.0.1:7070.")
  String url = "";

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the token to send. Default: the token in $HINDSIGHT_TOKEN.")
  @Nullable Path tokenFile;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      defaultValue = "${env:HINDSIGHT_AUTHORITY}",
      description = "The cluster's authority.pem, for HTTPS. Default: $HINDSIGHT_AUTHORITY.")
  @Nullable Path authority;

  /** Sends one request, and reads its answer as JSON. */
  JsonNode ask(Function<GatewayClient, HttpRequest.Builder> request) throws IOException {
    try (GatewayClient client = connect()) {
      return client.json(request.apply(client));
    }
  }

  public @Nullable Path authority() {
    return authority;
  }

  public GatewayClient connect() throws IOException {
    String token = tokenFile == null ? System.getenv("HINDSIGHT_TOKEN") : TextFiles.read(tokenFile);
    GatewayClient client = new GatewayClient(url, token, authority);
    return tokenFile == null ? client : client.following(tokenFile);
  }
}

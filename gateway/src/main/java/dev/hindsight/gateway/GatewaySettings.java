package dev.hindsight.gateway;

import dev.hindsight.copy.CopySettings;
import dev.hindsight.gateway.access.Secrets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator decides about a gateway.
 *
 * @param port 0 for any free one
 * @param scratch a folder for the files of bulk loads in progress
 * @param graphBase comes before a path such as {@code /data/drugs/1} in the name of its graph. All
 *     gateways have the same.
 * @param rootTokenHash {@link #hashToken} of the token that may do everything. With null, requests
 *     need no token, and the gateway listens on loopback only.
 * @param allowedOrigins other sites whose pages may call, such as {@code https://lab.example}
 * @param allowedAddresses URL prefixes that SERVICE, LOAD and JSON-LD contexts may open
 */
public record GatewaySettings(
    String host,
    int port,
    Path scratch,
    String graphBase,
    @Nullable String rootTokenHash,
    @Nullable Tls tls,
    List<String> allowedOrigins,
    List<String> allowedAddresses,
    CopySettings copies) {
  /** PEM files for HTTPS: a certificate chain and its PKCS #8 key. */
  public record Tls(Path certificate, Path key) {}

  public static String newToken() {
    return Secrets.create();
  }

  public static String hashToken(String token) {
    return Secrets.hash(token);
  }
}

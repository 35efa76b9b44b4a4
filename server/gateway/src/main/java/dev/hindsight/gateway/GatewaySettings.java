package dev.hindsight.gateway;

import dev.hindsight.copy.CopySettings;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.access.TokenSecrets;
import dev.hindsight.gateway.http.HttpsFiles;
import java.nio.file.Path;
import java.util.function.Supplier;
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
 * @param https is asked again every few seconds, to see whether the files have changed
 * @param policy holds until the ledger has one
 */
public record GatewaySettings(
    String host,
    int port,
    Path scratch,
    Path auditFile,
    String graphBase,
    @Nullable String rootTokenHash,
    @Nullable Supplier<HttpsFiles> https,
    Policy policy,
    CopySettings copies) {
  public static String newToken() {
    return TokenSecrets.create();
  }

  public static String hashToken(String token) {
    return TokenSecrets.hash(token);
  }
}

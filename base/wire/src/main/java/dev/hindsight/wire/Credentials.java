package dev.hindsight.wire;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** Mutual TLS between nodes. A node's certificate has the node's name as a DNS name. */
public record Credentials(SslContext server, SslContext client) {
  /** Reads PEM files: the cluster's authority, and this node's certificate and PKCS #8 key. */
  public static Credentials read(Path authority, Path certificate, Path key) {
    try {
      return new Credentials(
          trusting(
              authority,
              SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                  .clientAuth(ClientAuth.REQUIRE)),
          trusting(
              authority,
              SslContextBuilder.forClient()
                  .keyManager(certificate.toFile(), key.toFile())
                  .endpointIdentificationAlgorithm("HTTPS")));
    } catch (SSLException | IllegalArgumentException failure) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "cannot read the credentials: " + failure.getMessage(), failure);
    }
  }

  private static SslContext trusting(Path authority, SslContextBuilder builder)
      throws SSLException {
    return builder.trustManager(authority.toFile()).protocols("TLSv1.3").build();
  }
}

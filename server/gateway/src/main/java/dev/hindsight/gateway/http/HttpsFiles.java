package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECPublicKey;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLException;

/** PEM files for HTTPS: a certificate chain and its key. */
public record HttpsFiles(Path certificate, Path key) {
  /** What the files held, ready for use. */
  public record Loaded(SslContext context, X509Certificate own) {
    public Instant end() {
      return own.getNotAfter().toInstant();
    }

    /** For a client in this process, which trusts this certificate alone. */
    public SslContext clientContext() {
      try {
        return trusting(own, providerFor(own));
      } catch (SSLException unusable) {
        throw new UncheckedIOException(unusable);
      }
    }
  }

  public Loaded load() {
    try {
      byte[] chain = Files.readAllBytes(certificate);
      byte[] secret = Files.readAllBytes(key);
      X509Certificate own =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(chain));
      if (own.getPublicKey() instanceof EdECPublicKey edwards
          && edwards.getParams().getName().equals("Ed448")) {
        throw new IOException("browsers and many other clients do not know Ed448");
      }
      SslContext context =
          SslContextBuilder.forServer(
                  new ByteArrayInputStream(chain), new ByteArrayInputStream(secret))
              .sslProvider(providerFor(own))
              .build();
      shakeHands(context, own);
      return new Loaded(context, own);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException unusable) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "cannot use %s with the key %s: %s".formatted(certificate, key, unusable.getMessage()));
    }
  }

  /** The faster native library signs with RSA and EC keys alone. */
  private static SslProvider providerFor(X509Certificate own) {
    return List.of("RSA", "EC").contains(own.getPublicKey().getAlgorithm())
        ? SslContext.defaultServerProvider()
        : SslProvider.JDK;
  }

  private static SslContext trusting(X509Certificate own, SslProvider provider)
      throws SSLException {
    return SslContextBuilder.forClient()
        .sslProvider(provider)
        .endpointIdentificationAlgorithm(null)
        .trustManager(own)
        .build();
  }

  /** Nothing else notices a key that is not the certificate's, as in the middle of a renewal. */
  private static void shakeHands(SslContext context, X509Certificate own) throws IOException {
    // The native client takes fewer kinds of signature than others do.
    SslContext trusting = trusting(own, SslProvider.JDK);
    EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel client = new EmbeddedChannel(trusting.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound(client.<ByteBuf>readOutbound());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound(server.<ByteBuf>readOutbound());
        }
      }
      if (!client.pipeline().get(SslHandler.class).handshakeFuture().isSuccess()) {
        throw new IOException("no handshake succeeds with them");
      }
    } catch (DecoderException refused) {
      throw new IOException("they do not match", refused);
    } finally {
      List.of(server, client).forEach(end -> end.close());
      List.of(server, client).forEach(EmbeddedChannel::releaseOutbound);
    }
  }
}

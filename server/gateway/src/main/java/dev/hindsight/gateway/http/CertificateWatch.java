package dev.hindsight.gateway.http;

import dev.hindsight.core.HindsightException;
import io.netty.handler.ssl.SslContext;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the files of a gateway's certificate. Files that cannot be used change nothing. */
public final class CertificateWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);

  private final Supplier<HttpsFiles> files;
  private List<Object> seen;
  private List<Object> refused = List.of();
  private volatile HttpsFiles.Loaded loaded;

  public CertificateWatch(Supplier<HttpsFiles> files) {
    this.files = files;
    HttpsFiles first = files.get();
    seen = stamp(first);
    loaded = first.load();
  }

  private static List<Object> stamp(HttpsFiles files) {
    return List.of(
        files, files.certificate().toFile().lastModified(), files.key().toFile().lastModified());
  }

  public SslContext context() {
    return loaded.context();
  }

  public HttpsFiles.Loaded loaded() {
    return loaded;
  }

  public Instant end() {
    return loaded.end();
  }

  /** A new context, if the files have changed. It blocks. */
  public Optional<SslContext> renewal() {
    HttpsFiles now = files.get();
    List<Object> stamp = stamp(now);
    if (stamp.equals(seen)) {
      return Optional.empty();
    }
    try {
      loaded = now.load();
      seen = stamp;
      LOG.info("Serving {}, which ends at {}", now.certificate(), loaded.end());
      return Optional.of(loaded.context());
    } catch (HindsightException unusable) {
      // They are tried again, since mending their owner or mode does not change their times.
      if (!stamp.equals(refused)) {
        LOG.warn("Keeping the former certificate: {}", unusable.getMessage());
      }
      refused = stamp;
      return Optional.empty();
    }
  }
}

package dev.hindsight.gateway.warmup;

import dev.hindsight.query.QueryRunner;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * A server on loopback that answers queries as the gateway does, and whose work nobody hears of. It
 * calls no other endpoint, and reads no {@code --no-copy} store.
 */
public interface ReplayTarget extends AutoCloseable {
  /** The header without which it refuses a request. */
  String SECRET = "Hindsight-Replay";

  InetSocketAddress address();

  /** The value of that header, which never leaves the process. */
  String secret();

  /** Null if it speaks plain HTTP. */
  @Nullable SslContext clientTls();

  /** Runs queries as it does, without a request. */
  QueryRunner runner();

  /** Forgets its plans, so that the next queries are planned again. */
  void dropShapes();

  @Override
  void close();
}

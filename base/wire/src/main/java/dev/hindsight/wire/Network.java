package dev.hindsight.wire;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Requests and replies between named nodes.
 *
 * <p>A call made on an event loop uses that loop's own connection and completes on that loop. Calls
 * and replies made in one turn of a loop leave in one packet per peer. A failure is always a {@link
 * HindsightException}: the handler's own, or {@code NODE_UNREACHABLE}, after which the request may
 * or may not have been handled.
 */
public interface Network {
  /** A larger request or reply fails as {@code REQUEST_TOO_LARGE}. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Serves one kind of request. It runs on an event loop, so it must not block. */
  interface Handler {
    CompletableFuture<byte[]> handle(byte[] request);
  }

  /** This node's name. */
  String self();

  CompletableFuture<byte[]> call(String node, Service service, byte[] request, long timeoutMillis);

  /** The same on a second connection, for bulk that other calls must not queue behind. */
  default CompletableFuture<byte[]> callApart(
      String node, Service service, byte[] request, long timeoutMillis) {
    return call(node, service, request, timeoutMillis);
  }

  /**
   * The cluster's level as far as this node knows, or 0. It may send the messages and write the
   * files of that level. See {@link KnownLevel}.
   */
  default int level() {
    return 0;
  }

  /** Spreads a level that the ledger has logged. */
  default void learnLevel(int logged) {}

  /**
   * Whether a node has left a ping unanswered. A busy one would not, so it is paused or cut off.
   */
  default boolean isSilent(String node) {
    return false;
  }

  /** Whether a node is known to run on this machine. */
  default boolean sharesMachine(String node) {
    return false;
  }

  /** How far away a node is. Only the order means anything, and 0 is the nearest. */
  default int distance(String node) {
    return 0;
  }

  /**
   * A loop that runs no queries, for short work that all the others wait for. Null on a node too
   * small to gain by one.
   */
  default @Nullable ScheduledExecutorService sideLoop() {
    return null;
  }

  /** Sends a request that has no reply, and may be lost. */
  default void tell(String node, Service service, byte[] request) {
    call(node, service, request, 0);
  }

  /** Until a service has its handler, requests for it fail as {@code NOT_READY}. */
  default void serve(Service service, Handler handler) {
    throw new UnsupportedOperationException(self() + " only calls other nodes");
  }
}

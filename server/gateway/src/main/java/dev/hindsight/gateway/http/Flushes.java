package dev.hindsight.gateway.http;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayDeque;

/**
 * Sends one loop's finished responses together, at the end of its turn. The kernel's code then
 * stays in the cache from one to the next, and a peer that gets several is woken once. Only the
 * loop may call.
 */
final class Flushes implements Runnable {
  private static final int MOST_WAITING = 16;

  private final SingleThreadEventLoop loop;
  private final ArrayDeque<ClientConnection> waiting = new ArrayDeque<>();

  Flushes(EventLoop loop) {
    this.loop = (SingleThreadEventLoop) loop;
  }

  void add(ClientConnection connection) {
    waiting.add(connection);
    if (waiting.size() == 1) {
      loop.executeAfterEventLoopIteration(this);
    } else if (waiting.size() >= MOST_WAITING) {
      run();
    }
  }

  @Override
  public void run() {
    while (!waiting.isEmpty()) {
      waiting.remove().flushResponse();
    }
  }
}

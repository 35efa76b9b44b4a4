package dev.hindsight.wire;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/** Where a node listens: {@code HOST:PORT}, or {@code @NAME} for an abstract Unix socket. */
public sealed interface Address {
  /** May block on a name lookup. */
  SocketAddress resolve();

  static Address parse(String text) {
    if (text.startsWith("@")) {
      return new Unix(text.substring(1));
    }
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65535) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "'" + text + "' is not HOST:PORT");
    }
    return new Tcp(text.substring(0, colon), Integer.parseInt(port));
  }

  record Tcp(String host, int port) implements Address {
    @Override
    public InetSocketAddress resolve() {
      return new InetSocketAddress(host, port);
    }

    public boolean isLoopback() {
      InetSocketAddress resolved = resolve();
      return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
    }

    @Override
    public String toString() {
      return host + ":" + port;
    }
  }

  /** Reaches only this machine. It has no file, so a crash leaves nothing behind. */
  record Unix(String name) implements Address {
    public static boolean isSupported() {
      return Loops.EPOLL;
    }

    @Override
    public SocketAddress resolve() {
      return new DomainSocketAddress("\0" + name);
    }

    @Override
    public String toString() {
      return "@" + name;
    }
  }
}

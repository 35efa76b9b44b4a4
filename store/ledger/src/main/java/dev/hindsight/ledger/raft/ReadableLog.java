package dev.hindsight.ledger.raft;

import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's log as the threads that send it to followers see it: it begins after the last entry
 * that could not be read. Ratis would try that entry for ever, and tell nobody. This way a follower
 * that needs it gets a snapshot, which is written from memory. Thread-safe.
 */
final class ReadableLog {
  private static final Logger LOG = LoggerFactory.getLogger(ReadableLog.class);

  private volatile long firstReadable = RaftLog.INVALID_LOG_INDEX;

  /** The same server, but for its log. */
  RaftServer.Division in(RaftServer.Division server) {
    RaftLog log =
        proxy(RaftLog.class, (_, method, arguments) -> callLog(server, method, arguments));
    return proxy(
        RaftServer.Division.class,
        (_, method, arguments) ->
            method.getName().equals("getRaftLog") ? log : call(server, method, arguments));
  }

  private @Nullable Object callLog(RaftServer.Division server, Method method, Object[] arguments)
      throws Throwable {
    if (method.getName().equals("getStartIndex")) {
      return Math.max(firstReadable, server.getRaftLog().getStartIndex());
    }
    try {
      return call(server.getRaftLog(), method, arguments);
    } catch (RaftLogIOException failure) {
      if (arguments[0] instanceof Long index && !Thread.currentThread().isInterrupted()) {
        passOver(index, server.getStateMachine(), failure);
      }
      throw failure;
    }
  }

  private synchronized void passOver(long index, StateMachine machine, IOException cause) {
    try {
      if (!isInSnapshot(index, machine)) {
        machine.takeSnapshot();
      }
    } catch (IOException failure) {
      cause.addSuppressed(failure);
    }
    if (isInSnapshot(index, machine)) {
      LOG.warn(
          "Entry {} of the ledger's log cannot be read, so a snapshot takes its place: {}",
          index,
          cause.getMessage());
      firstReadable = Math.max(firstReadable, index + 1);
    } else {
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(RaftSender.SNAPSHOT_RETRY_MILLIS));
    }
  }

  private static boolean isInSnapshot(long index, StateMachine machine) {
    var snapshot = machine.getLatestSnapshot();
    return snapshot != null && snapshot.getIndex() >= index;
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object call(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException thrown) {
      throw thrown.getCause();
    }
  }
}

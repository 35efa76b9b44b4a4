package dev.hindsight.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;

/**
 * Carries a node's log to its file or terminal on a thread of its own, so that a stalled disk or a
 * full pipe stops no event loop. What does not fit meanwhile is dropped, and the log says so.
 */
final class LogPipe extends OutputStream {
  static final int MAX_WAITING_BYTES = 1 << 20;

  private static final Duration LAST_WORDS = Duration.ofSeconds(2);

  private final PrintStream target;
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
  private final Thread thread = Thread.ofPlatform().name("log").daemon().unstarted(this::run);
  private long droppedBytes;
  private boolean closed;

  LogPipe(PrintStream target) {
    this.target = target;
    thread.start();
  }

  /** Puts one between {@link System#err} and where that led. */
  static LogPipe install() {
    LogPipe pipe = new LogPipe(System.err);
    System.setErr(new PrintStream(pipe, false, System.err.charset()));
    return pipe;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || length > MAX_WAITING_BYTES - waiting.size()) {
      droppedBytes += length;
    } else {
      waiting.write(bytes, offset, length);
    }
    notifyAll();
  }

  private void run() {
    try {
      for (byte[] bytes = take(); bytes.length > 0; bytes = take()) {
        target.write(bytes, 0, bytes.length);
        target.flush();
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Gives nothing once it is closed and empty. */
  private synchronized byte[] take() throws InterruptedException {
    while (waiting.size() == 0 && droppedBytes == 0 && !closed) {
      wait();
    }
    if (droppedBytes > 0) {
      waiting.writeBytes(
          "%n%d bytes of log were dropped, since it could not be written in time%n"
              .formatted(droppedBytes)
              .getBytes(UTF_8));
      droppedBytes = 0;
    }
    byte[] bytes = waiting.toByteArray();
    waiting.reset();
    return bytes;
  }

  /** Waits a little for what is left to be written. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    try {
      thread.join(LAST_WORDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}

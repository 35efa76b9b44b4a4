package dev.hindsight.cli.client;

import dev.hindsight.core.Time;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One line of progress: redrawn on a terminal, and repeated now and then elsewhere. */
public final class Progress implements AutoCloseable {
  private final boolean terminal = onTerminal();
  private final long intervalNanos = terminal ? 100_000_000L : 5_000_000_000L;
  private long shownAtNanos = Time.nanos();
  private boolean drawn;
  private boolean repeating;

  @SuppressWarnings("SystemConsoleNull") // JDK 25 gives null again when there is no terminal.
  public static boolean onTerminal() {
    java.io.Console console = System.console();
    return console != null && console.isTerminal();
  }

  public synchronized void show(Supplier<String> text) {
    if (Time.nanos() - shownAtNanos >= intervalNanos) {
      shownAtNanos = Time.nanos();
      drawn = terminal;
      String line = text.get();
      System.out.print(terminal ? "\r\033[K" + line : line + "\n");
    }
  }

  /** Until this is closed, shows the text whenever there is one, although the caller is blocked. */
  public synchronized void repeat(Supplier<@Nullable String> text) {
    repeating = true;
    showAgain(text);
  }

  private synchronized void showAgain(Supplier<@Nullable String> text) {
    if (repeating) {
      String line = text.get();
      if (line != null) {
        show(() -> line);
      }
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> showAgain(text));
    }
  }

  /** Wipes the line, so that other output can follow. */
  @Override
  public synchronized void close() {
    repeating = false;
    if (drawn) {
      drawn = false;
      System.out.print("\r\033[K");
    }
  }
}

package dev.hindsight.wire;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * The highest level that a node knows its cluster to have reached. Thread-safe.
 *
 * <p>It comes from the ledger and spreads over every connection, ahead of the next message. So a
 * node has heard of a level before it gets a message that relies on it.
 */
public final class KnownLevel {
  private final String self;
  private final Release release;
  private final CompletableFuture<Void> outdated = new CompletableFuture<>();
  private IntConsumer recorder = _ -> {};
  private volatile int level;

  KnownLevel(String self, Release release) {
    this.self = self;
    this.release = release;
  }

  /** 0 until one is known. */
  int get() {
    return level;
  }

  Release release() {
    return release;
  }

  /** The recorder has each higher level before anything else does. It holds up the network. */
  public synchronized void recordWith(IntConsumer newRecorder) {
    recorder = newRecorder;
    recorder.accept(level);
  }

  /** Fails as {@code TOO_NEW} once the cluster is known to have left this release behind. */
  public CompletableFuture<?> outdated() {
    return outdated;
  }

  /** Throws the failure of {@link #outdated}, if it has one. */
  public void requireCurrent() {
    if (outdated.isDone()) {
      throw HindsightException.of(outdated.exceptionNow());
    }
  }

  /** Returns false if the level is past this release. */
  boolean learn(int heard) {
    if (heard > release.highestLevel()) {
      outdated.completeExceptionally(release.refusal(self, heard));
      return false;
    }
    if (heard > level) {
      raise(heard);
    }
    return true;
  }

  private synchronized void raise(int heard) {
    if (heard > level) {
      recorder.accept(heard);
      level = heard;
    }
  }
}

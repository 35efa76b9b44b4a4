package dev.hindsight.query;

import org.jspecify.annotations.Nullable;

/** A digest that one reader of a kept result leaves for the next. For any thread. */
public final class RowsNote {
  /** Its kind says how the reader has computed it from the rows. */
  public record Digest(long kind, long value) {}

  private volatile @Nullable Digest digest;

  public @Nullable Digest get() {
    return digest;
  }

  public void set(Digest latest) {
    digest = latest;
  }
}

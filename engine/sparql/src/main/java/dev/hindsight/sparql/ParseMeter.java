package dev.hindsight.sparql;

import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Tells whoever asked for a parse of the memory that it takes, as it goes. */
public final class ParseMeter {
  private static final ThreadLocal<LongConsumer> CURRENT = ThreadLocal.withInitial(() -> _ -> {});

  private ParseMeter() {}

  /**
   * Runs parsers on this thread. They must not wait through a fiber.
   *
   * @param meter hears of each growth in bytes, and may throw to stop the parse. It hears of memory
   *     that was freed as a negative number.
   */
  public static <T> T during(LongConsumer meter, Supplier<T> parse) {
    LongConsumer outer = CURRENT.get();
    CURRENT.set(meter);
    try {
      return parse.get();
    } finally {
      CURRENT.set(outer);
    }
  }

  static LongConsumer current() {
    return CURRENT.get();
  }
}

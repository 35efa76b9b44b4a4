package dev.hindsight.cli.client;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpTimeoutException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.commons.io.function.IOSupplier;

/** Tells the faults of a cluster or a network, which may pass, from those of the command's disk. */
public final class Transfers {
  private static final int ATTEMPTS = 5;
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private Transfers() {}

  /** Runs a step that only talks to a gateway. */
  public static <T> T remote(IOSupplier<T> step) {
    try {
      return step.get();
    } catch (IOException failure) {
      throw brokeOff(failure);
    }
  }

  static HindsightException brokeOff(IOException cause) {
    return new HindsightException(
        ErrorCode.STORE_UNREACHABLE, "the transfer broke off: " + Usage.describe(cause), cause);
  }

  /** Whether the same request may succeed later, with nobody's help. A gap never closes. */
  public static boolean mayPass(Exception failure) {
    return switch (failure) {
      case HttpTimeoutException _, BrokenRequest _ -> true;
      case UncheckedIOException wrapper -> mayPass(requireNonNull(wrapper.getCause()));
      case HindsightException known ->
          known.code() != ErrorCode.VERSION_GONE
              && Set.of(429, 502, 503, 504).contains(known.code().httpStatus());
      default -> false;
    };
  }

  /** Repeats a step a few times while its fault may pass. */
  public static <T> T withRetries(String notice, IOSupplier<T> step) throws IOException {
    return withRetries(notice, Transfers::mayPass, step);
  }

  /** The same for some faults only. */
  public static <T> T withRetries(String notice, Predicate<Exception> passing, IOSupplier<T> step)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return step.get();
      } catch (HindsightException | IOException failure) {
        if (attempt == ATTEMPTS || !passing.test(failure)) {
          throw failure;
        }
        System.err.println(notice + ": " + failure.getMessage());
        Fiber.sleepNanos(FIRST_PAUSE_NANOS << attempt);
      }
    }
  }
}

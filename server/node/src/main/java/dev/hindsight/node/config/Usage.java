package dev.hindsight.node.config;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;

/** Failures that the person at the keyboard can put right. */
public final class Usage {
  private Usage() {}

  public static HindsightException error(String message) {
    return new HindsightException(ErrorCode.BAD_REQUEST, message);
  }

  public static int port(int port) {
    require(port >= 1 && port <= 65535, "port " + port + " is not from 1 to 65535");
    return port;
  }

  /** Prints the one line with which a command fails, and returns its exit status. */
  public static int report(Throwable failure) {
    System.err.println(
        "hindsight: " + describe(failure).replaceAll("\\s*\\p{Cc}+\\s*", " ").strip());
    if (System.getenv("HINDSIGHT_DEBUG") != null) {
      LoggerFactory.getLogger(Usage.class).error("The failure in full", failure);
    }
    return 1;
  }

  public static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    return switch (failure) {
      case UncheckedIOException _, CompletionException _ when cause != null -> describe(cause);
      case java.nio.file.NoSuchFileException missing -> "no such file: " + missing.getFile();
      case java.nio.file.AccessDeniedException denied -> "permission denied: " + denied.getFile();
      case java.nio.file.FileAlreadyExistsException file -> file.getFile() + " is in the way";
      case HindsightException _, IOException _, IllegalArgumentException _
          when failure.getMessage() != null ->
          String.valueOf(failure.getMessage());
      default -> failure.toString();
    };
  }

  public static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw error(otherwise);
    }
  }
}

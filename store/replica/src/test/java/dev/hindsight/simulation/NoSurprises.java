package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails at its end if anything but an expected failure was thrown in simulated time, on its
 * threads. A future that nobody looks at would hide that, so the flight recorder is asked.
 */
final class NoSurprises implements AutoCloseable {
  private static final String OWN_CODE = "dev.hindsight.";

  private static final String DAMAGED_NOTES = "notes is not an intact";

  /** Loading and linking classes throws and catches some. */
  private static final Pattern LINKING =
      Pattern.compile(
          "<clinit>|ClassLoader|java\\.lang\\.invoke|java\\.lang\\.reflect\\.Proxy|slf4j");

  /** Watches a whole class of tests. */
  static final class InClass implements BeforeAllCallback {
    @Override
    public void beforeAll(ExtensionContext context) {
      context
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .put(InClass.class, new NoSurprises(context.getDisplayName()));
    }
  }

  private final Recording recording = new Recording();
  private final Set<Long> threads = ConcurrentHashMap.newKeySet();
  private final String name;

  NoSurprises(String name) {
    this.name = name;
    threads.add(Thread.currentThread().threadId());
    recording.enable("jdk.JavaExceptionThrow").withStackTrace().with("throttle", "off");
    recording.start();
  }

  Thread newThread(Runnable work) {
    Thread thread = new Thread(work);
    threads.add(thread.threadId());
    return thread;
  }

  @Override
  public void close() throws IOException {
    Path dump = Files.createTempFile("throws", ".jfr");
    try (recording) {
      recording.stop();
      recording.dump(dump);
      assertTrue(check(dump) > 0, "not even a refusal was recorded");
    } finally {
      Files.delete(dump);
    }
  }

  /** Gives how many there were. */
  private int check(Path dump) throws IOException {
    int count = 0;
    try (RecordingFile events = new RecordingFile(dump)) {
      while (events.hasMoreEvents()) {
        RecordedEvent event = events.readEvent();
        if (event.hasField("thrownClass")
            && threads.contains(event.getThread().getJavaThreadId())) {
          check(event);
          count++;
        }
      }
    }
    return count;
  }

  private void check(RecordedEvent event) {
    String type = event.getClass("thrownClass").getName();
    if (type.startsWith(OWN_CODE)
        || type.equals(CompletionException.class.getName())
        || String.valueOf(event.getString("message")).contains(DAMAGED_NOTES)) {
      return;
    }
    String frames =
        event.getStackTrace().getFrames().stream()
            .map(NoSurprises::describe)
            .collect(Collectors.joining());
    boolean simulated =
        frames.contains(Simulator.class.getName())
            || (event.getStackTrace().isTruncated()
                && frames.contains(OWN_CODE)
                && !frames.contains("org.junit"));
    assertFalse(
        simulated && !LINKING.matcher(frames.split(OWN_CODE, 2)[0]).find(),
        () -> "in %s: %s: %s%s".formatted(name, type, event.getString("message"), frames));
  }

  private static String describe(RecordedFrame frame) {
    return "\n  at %s.%s:%d"
        .formatted(
            frame.getMethod().getType().getName(),
            frame.getMethod().getName(),
            frame.getLineNumber());
  }
}

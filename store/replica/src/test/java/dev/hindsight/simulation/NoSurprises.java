package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails a class of tests if anything but an expected failure was thrown in simulated time. A future
 * that nobody looks at would hide it, so the flight recorder is asked.
 */
public final class NoSurprises implements BeforeAllCallback, AfterAllCallback {
  private static final String THROW = "jdk.JavaExceptionThrow";
  private static final Pattern EXPECTED =
      Pattern.compile("dev\\.hindsight\\..*|" + CompletionException.class.getName());

  /** Loading and linking classes throws and catches some. */
  private static final Pattern LINKING =
      Pattern.compile(
          "<clinit>|ClassLoader|java\\.lang\\.invoke|java\\.lang\\.reflect\\.Proxy|slf4j");

  private final Set<String> surprises = new ConcurrentSkipListSet<>();
  private RecordingStream recording;

  @Override
  public void beforeAll(ExtensionContext context) {
    recording = new RecordingStream();
    recording.enable(THROW).withStackTrace().with("throttle", "off");
    recording.setOrdered(false);
    recording.onEvent(THROW, this::weigh);
    recording.startAsync();
  }

  private void weigh(RecordedEvent event) {
    String type = event.getClass("thrownClass").getName();
    if (EXPECTED.matcher(type).matches() || event.getStackTrace() == null) {
      return;
    }
    String frames =
        event.getStackTrace().getFrames().stream()
            .map(NoSurprises::describe)
            .collect(Collectors.joining());
    if ((frames.contains(Simulator.class.getName())
            || (event.getStackTrace().isTruncated() && frames.contains("dev.hindsight")))
        && !LINKING.matcher(frames.split("dev\\.hindsight", 2)[0]).find()) {
      surprises.add(type + ": " + event.getString("message") + frames);
    }
  }

  private static String describe(RecordedFrame frame) {
    return "\n  at %s.%s:%d"
        .formatted(
            frame.getMethod().getType().getName(),
            frame.getMethod().getName(),
            frame.getLineNumber());
  }

  @Override
  public void afterAll(ExtensionContext context) {
    recording.stop();
    recording.close();
    assertEquals(List.of(), surprises.stream().limit(3).toList());
  }
}

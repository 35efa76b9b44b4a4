package dev.hindsight.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Watches which files and folders are synced, with the JDK's flight recorder. */
public final class Syncs {
  /** Work on files. */
  public interface Step {
    void run() throws IOException;
  }

  private Syncs() {}

  /** What a step syncs within a folder, in order, by the relative name that each had then. */
  public static List<String> under(Path root, Step step) throws IOException {
    Path dump = Files.createTempFile("syncs", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      step.run();
      recording.stop();
      recording.dump(dump);
      return RecordingFile.readAllEvents(dump).stream()
          .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
          .sorted(Comparator.comparing(RecordedEvent::getStartTime))
          .map(event -> Path.of(String.valueOf(event.getString("path"))))
          .filter(path -> path.startsWith(root))
          .map(path -> root.relativize(path).toString())
          .toList();
    } finally {
      Files.delete(dump);
    }
  }
}

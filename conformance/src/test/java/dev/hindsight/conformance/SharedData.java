package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;

/** Test data that its licence keeps out of the repository. Tests skip when it is absent. */
public final class SharedData {
  private SharedData() {}

  /**
   * A file or folder under {@code -Dhindsight.data}, which defaults to a folder beside the
   * checkout.
   */
  public static Path require(String name) {
    Path path = Path.of(System.getProperty("hindsight.data", "../../shared/data"), name);
    assumeTrue(Files.exists(path), path + " is absent");
    return path;
  }
}

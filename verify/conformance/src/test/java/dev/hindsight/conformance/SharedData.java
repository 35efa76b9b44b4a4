package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;

/** Test data that its licence keeps out of the repository. */
public final class SharedData {
  private static final Path BESIDE_CHECKOUT = Path.of("../../../shared");

  private SharedData() {}

  /**
   * A file or folder under {@code -Dhindsight.data}, which defaults to {@code shared/data} beside
   * the checkout. With neither that option nor a folder {@code shared}, the test is skipped. With
   * either, missing data fails it, so that a moved file cannot switch tests off unnoticed.
   */
  public static Path require(String name) {
    String given = System.getProperty("hindsight.data");
    assumeTrue(given != null || Files.exists(BESIDE_CHECKOUT), BESIDE_CHECKOUT + " is absent");
    Path path = (given != null ? Path.of(given) : BESIDE_CHECKOUT.resolve("data")).resolve(name);
    assertTrue(Files.exists(path), path + " is absent");
    return path;
  }
}

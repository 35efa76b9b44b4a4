package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.List;
import java.util.stream.Stream;

/** Other people's programs, which {@code .ci/run} installs. Only outside CI may a test lack one. */
public final class Programs {
  private Programs() {}

  /** The first of these that is on the PATH. */
  public static File require(String... names) {
    List<File> found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .flatMap(folder -> Stream.of(names).map(name -> new File(folder, name)))
            .filter(File::canExecute)
            .toList();
    need(!found.isEmpty(), names[0]);
    return found.getFirst();
  }

  /** The folder in which npm has installed a package. */
  public static File requirePackage(String name) {
    File folder = new File("../../.tools/npm").getAbsoluteFile();
    need(new File(folder, "node_modules/" + name).exists(), name);
    return folder;
  }

  /** A file that was downloaded into {@code .tools}. */
  public static File requireTool(String path) {
    File file = new File("../../.tools", path).getAbsoluteFile();
    need(file.exists(), path);
    return file;
  }

  private static void need(boolean installed, String name) {
    Tier.assumeFull();
    assumeTrue(installed || System.getenv("CI") != null, name + " is not installed");
    assertTrue(installed, name + " is not installed");
  }
}

package dev.hindsight.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher of an installed release. */
class LauncherTest {
  @TempDir Path folder;

  @Test
  void aNodeRunsOnAJreAndKeepsItsFilesToItself() throws IOException {
    assertEquals(List.of("JRE", "0077"), launch("echo JRE; umask"));
  }

  /** Release 0.4.0 leaves its jars in lib itself. */
  @Test
  void jarsOfAReleaseThatItWasUnpackedOverAreNotRun() throws IOException {
    assertTrue(launch("echo \"$*\"").getFirst().contains("/release/lib/current/* "));
  }

  /** What a stand-in for Java prints when a node is started. */
  private List<String> launch(String script) throws IOException {
    Path bin = Files.createDirectories(folder.resolve("release/bin"));
    for (String name : List.of("hindsight", "java.sh")) {
      Files.copy(Path.of("../../packaging", name), bin.resolve(name));
    }
    Path jre = Files.createDirectories(folder.resolve("jre/bin")).getParent();
    Files.writeString(jre.resolve("release"), "JAVA_VERSION=\"25.0.1\"\n");
    Path java = Files.writeString(jre.resolve("bin/java"), "#!/bin/sh\n" + script + "\n");
    assertTrue(java.toFile().setExecutable(true));

    ProcessBuilder launch = new ProcessBuilder("bash", bin.resolve("hindsight").toString(), "node");
    launch.environment().put("JAVA_HOME", jre.toString());
    return launch.redirectErrorStream(true).start().inputReader().lines().toList();
  }

  /** What {@code export} and {@code query} print is data, which users send to files. */
  @Test
  void theJvmsOwnWarningsStayOutOfTheOutput() throws IOException {
    Path errors = folder.resolve("errors");
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "@../../server/cli/src/main/resources/jvm.options",
                "-Xlog:gc+jni+nmt", // Matches nothing, which is warned of.
                "-version")
            .redirectError(errors.toFile())
            .start();

    assertEquals(List.of(), java.inputReader().lines().toList());
    assertTrue(Files.readString(errors).contains("[warning]"));
  }
}

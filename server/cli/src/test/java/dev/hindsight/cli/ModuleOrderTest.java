package dev.hindsight.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The root pom lists the modules from the lowest to the highest. */
class ModuleOrderTest {
  private static final Path ROOT = Path.of("../..");

  private static List<String> matches(String pattern, Path file) throws IOException {
    Matcher matcher = Pattern.compile(pattern).matcher(Files.readString(file));
    return matcher.results().map(match -> match.group(1)).distinct().toList();
  }

  private static List<String> modules() throws IOException {
    // The suite has no code.
    return matches("<module>\\w+/(?!suite<)(\\w+)</module>", ROOT.resolve("pom.xml"));
  }

  private static Path folderOf(String module) throws IOException {
    String entry = "<module>(\\w+/" + module + ")</module>";
    return ROOT.resolve(matches(entry, ROOT.resolve("pom.xml")).getFirst());
  }

  /** The other modules that a module's main code names. */
  private static Set<String> usedBy(String module) throws IOException {
    Set<String> used = new TreeSet<>();
    try (Stream<Path> files = Files.walk(folderOf(module).resolve("src/main/java"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertEquals(List.of(module), matches("(?m)^package dev\\.hindsight\\.(\\w+)", file));
        used.addAll(matches("(?m)^import (?:static )?dev\\.hindsight\\.(\\w+)", file));
      }
    }
    used.remove(module);
    return used;
  }

  @Test
  void aModuleUsesOnlyModulesListedBeforeIt() throws IOException {
    List<String> modules = modules();
    assertTrue(modules.containsAll(List.of("core", "cli")));
    for (String module : modules) {
      Set<String> used = usedBy(module);
      used.addAll(matches("<artifactId>hindsight-(\\w+)<", folderOf(module).resolve("pom.xml")));
      used.removeAll(modules.subList(0, modules.indexOf(module) + 1));
      assertEquals(Set.of(), used, module);
    }
  }

  @Test
  void theEngineAndTheCompactTablesKnowNothingOfTheDiskFormat() throws IOException {
    for (String module : modules()) {
      if (folderOf(module).startsWith(ROOT.resolve("engine")) || module.equals("compact")) {
        assertFalse(usedBy(module).contains("storage"), module);
      }
    }
  }

  @Test
  void theToolsThatJudgeAnswersShareNoCodeWithTheEngine() throws IOException {
    for (String judge : List.of("bench", "faults")) {
      Set<String> used = usedBy(judge);
      used.remove("bench");
      assertEquals(Set.of(), used, judge);
    }
  }
}

package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.faults.history.Feature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The fault checker with the features that {@code --features all} leaves out. */
@Tag("real-time-alone")
class FurtherFeatureFaultsTest {
  static final List<String> RUNS =
      List.of(
          "--shards=2 --features=joins,moves,paths,tables,reasoning,versions --clients=rights"
              + " --faults=kill,pause --reads=10",
          "--shards=1 --features=named,sources --faults=kill,pause --reads=10",
          // A local gateway warms up only if its cluster has answered a thousand queries.
          "--shards=1 --relays=3 --features=warmup,rounds,reuse --faults=warm-start,switch-reuse"
              + " --reads=100");

  @ParameterizedTest
  @FieldSource("RUNS")
  void promisesHold(String options, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "faults",
                "--seed=" + Long.getLong("seed", 1),
                "--episodes=2",
                "--settle=40s",
                "--nodes=3",
                "--writes=5",
                "--port=" + TestCluster.freePorts(),
                "--out=" + folder));
    command.addAll(List.of(options.split(" ")));
    Shell run = Shell.run(command.toArray());
    Path violations = folder.resolve("violations.txt");
    String evidence = Files.exists(violations) ? Files.readString(violations) : "";
    assertEquals(0, run.status(), run.out() + run.error() + evidence);
  }

  @Test
  void eachSuchFeatureIsInSomeRun() {
    String all = String.join(" ", RUNS);
    assertEquals(
        List.of(Feature.UPGRADE),
        Arrays.stream(Feature.values())
            .filter(feature -> !feature.isInAll())
            .filter(feature -> !Pattern.compile("[=,]" + feature.label()).matcher(all).find())
            .toList());
  }
}

package dev.hindsight.faults.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hindsight.faults.history.RealTime;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each reading of another JVM's clocks lies between two of ours, so no delay fails these tests. */
class ClocksTest {
  private static final long DAY_SECONDS = 86_400;

  /** The library rounds, and the machine may adjust its time of day meanwhile. */
  private static final long SLACK_NANOS = 20_000_000;

  @TempDir private Path folder;
  private Clocks clocks;
  private Optional<Process> node = Optional.empty();

  /** Answers each byte with its clocks, after a timed wait. */
  static final class Node {
    public static void main(String[] arguments) throws IOException, InterruptedException {
      while (System.in.read() >= 0) {
        Thread.sleep(1);
        System.out.println(RealTime.nanos());
        System.out.println(RealTime.now().getEpochSecond());
      }
    }
  }

  private record Reading(long before, long nanos, long epochSecond, long after) {}

  @BeforeEach
  void findTheLibrary() {
    Optional<Path> library =
        Stream.of("x86_64", "aarch64")
            .map(cpu -> Path.of("/usr/lib/" + cpu + "-linux-gnu/faketime/libfaketimeMT.so.1"))
            .filter(Files::exists)
            .findFirst();
    assumeTrue(library.isPresent() || System.getenv("CI") != null, "libfaketime is not installed");
    clocks = new Clocks(folder, library.orElseThrow());
  }

  @AfterEach
  void stop() {
    node.ifPresent(Process::destroyForcibly);
  }

  private void start() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            Node.class.getName());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putAll(clocks.environment("a"));
    node = Optional.of(builder.start());
    read();
  }

  private Reading read() throws IOException {
    Process process = node.orElseThrow();
    long before = RealTime.nanos();
    process.getOutputStream().write(0);
    process.getOutputStream().flush();
    BufferedReader lines = process.inputReader(UTF_8);
    return new Reading(
        before,
        Long.parseLong(lines.readLine()),
        Long.parseLong(lines.readLine()),
        RealTime.nanos());
  }

  private void assertRate(double rate) throws IOException, InterruptedException {
    Reading first = read();
    Thread.sleep(500);
    Reading last = read();
    double elapsed = (last.nanos - first.nanos) / rate;
    assertTrue(
        elapsed >= last.before - first.after - SLACK_NANOS
            && elapsed <= last.after - first.before + SLACK_NANOS,
        first + " " + last);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 2})
  void elapsedTimeRunsAtTheRate(double rate) throws IOException, InterruptedException {
    clocks.setRate("a", rate);
    start();
    assertRate(rate);
  }

  @Test
  void aNodeWhoseRateWasPutRightCanBeGivenAWrongDate() throws IOException, InterruptedException {
    clocks.setRate("a", 2);
    clocks.setRate("a", 1);
    clocks.setOffset("a", -30 * DAY_SECONDS);
    start();
    assertRate(1);
    double behind = RealTime.now().getEpochSecond() - read().epochSecond;
    assertEquals(30, Math.round(behind / DAY_SECONDS));
  }
}

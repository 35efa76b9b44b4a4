package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.wire.LoopWatchdog;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class of tests one cluster, emptied before each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
abstract class OnSmallCluster {
  SmallCluster cluster;
  Client client;
  private final List<String> holds = new CopyOnWriteArrayList<>();
  private AutoCloseable watch;

  @BeforeAll
  @Timeout(180)
  void start(@TempDir Path folder) {
    cluster = new SmallCluster(folder);
    client = cluster.gateway();
    watch = LoopWatchdog.listen(holds::add);
  }

  @AfterEach
  void noEventLoopWasHeld() {
    List<String> found = List.copyOf(holds);
    holds.clear();
    assertEquals(List.of(), found);
  }

  @BeforeEach
  void empty() {
    client.update("CLEAR ALL").ok();
  }

  @AfterAll
  void stop() throws Exception {
    watch.close();
    cluster.close();
  }

  static String numbered(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "<urn:s" + i + "> <urn:p> \"" + i + "\" .\n")
        .collect(Collectors.joining());
  }

  void load(String store, String triples) {
    client.send("POST", "/load?store=" + store, "application/n-triples", triples).ok();
  }
}

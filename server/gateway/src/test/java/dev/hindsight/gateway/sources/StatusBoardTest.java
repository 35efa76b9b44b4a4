package dev.hindsight.gateway.sources;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusBoardTest {
  private final Map<String, StatusBoard> boards = new HashMap<>();
  private final Map<String, byte[]> answers = new HashMap<>();
  private long calls;

  private Network networkOf(String name) {
    return new Network() {
      @Override
      public String self() {
        return name;
      }

      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long timeoutMillis) {
        calls++;
        return answers.containsKey(node)
            ? CompletableFuture.completedFuture(answers.get(node))
            : CompletableFuture.failedFuture(new IOException("down"));
      }
    };
  }

  @Test
  void aGatewayThatDoesNotWatchADeadOneComesToKnowOfItsSilence(@TempDir Path folder) {
    List<String> names = IntStream.range(0, 32).mapToObj(at -> "g" + at).toList();
    StatusBoard board = new StatusBoard(networkOf("g0"), () -> names, folder.resolve("g0"));
    assertFalse(board.watches("g3"));

    for (int round = 0; round < 100; round++) {
      board.lookAfter("g3").join();
    }

    assertTrue(board.lookAfter("g3").join() && board.isSilentFor("g3", Duration.ZERO));
  }

  @ParameterizedTest
  @CsvSource({"16, 15, 1", "240, 8, 8", "1000, 10, 10"})
  void newsReachesAllGatewaysThoughEachAsksAFew(
      int count, int asked, int rounds, @TempDir Path folder) {
    List<String> names = IntStream.range(0, count).mapToObj(at -> "g" + at).toList();
    names.forEach(
        name ->
            boards.put(name, new StatusBoard(networkOf(name), () -> names, folder.resolve(name))));
    Source source =
        new Source("a", new SourceOrder(null, null, null, null, null, null), 1, "g7", 0);
    requireNonNull(boards.get("g7")).change(source, status -> status.failed(1, "no", 0));

    for (int round = 0; round < rounds; round++) {
      boards.forEach((name, board) -> answers.put(name, board.answer()));
      boards.values().forEach(board -> board.exchange(Catalog.of(Layout.EMPTY)).join());
    }

    assertEquals((long) count * asked * rounds, calls);
    boards.values().forEach(board -> assertEquals(1, board.of(source).failures()));
    assertEquals(
        asked,
        names.stream()
            .filter(name -> !name.equals("g7") && requireNonNull(boards.get(name)).watches("g7"))
            .count());
  }
}

package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node of this release starts while a ledger member of some release runs at some level. */
class LevelGateTest {
  private static final NodeReport READY =
      new NodeReport(NodeState.READY, "", 1, List.of(), 0, Map.of(), 0, 0, 0, 0, 0);

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"0.4.0, 1, 1, 0", "0.4.0, 1, 1, 1", "0.5.0, 1, 2, 1", "0.6.0, 1, 3, 1"})
  void itIsRefusedBesideAnEarlierReleaseBelowLevelTwo(
      String name, int lowest, int highest, int level) {
    String refusal =
        assertThrows(
                HindsightException.class,
                () -> startBeside(new Release(name, lowest, highest), level))
            .getMessage();

    assertTrue(refusal.contains("member runs an earlier release"), refusal);
  }

  @ParameterizedTest
  @CsvSource({"0.5.0, 1, 2, 2", "0.6.0, 1, 3, 3", "0.7.0, 2, 4, 1", "0.7.0, 2, 4, 4"})
  void itStartsBesideItsOwnReleaseOrFromLevelTwo(String name, int lowest, int highest, int level) {
    assertEquals(level, startBeside(new Release(name, lowest, highest), level));
  }

  /** Gives the level that the node has heard of. */
  private int startBeside(Release release, int level) {
    try (NettyNetwork member = new NettyNetwork("c", "member", 1, null, release);
        NettyNetwork node = new NettyNetwork("c", "node", 1, null)) {
      member.learnLevel(level);
      member.serve(
          Service.NODE,
          request ->
              CompletableFuture.completedFuture(
                  Arrays.equals(request, NodeControl.Request.RELEASE.encode())
                      ? release.encode(new Encoder()).toBytes()
                      : READY.encode()));
      node.locate("member", member.listen(Address.parse("127.0.0.1:0")));
      new LevelGate(folder, "c", node, 60_000).admit(List.of("member", "node"));
      return node.level();
    }
  }
}

package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange.AddStore;
import dev.hindsight.catalog.LayoutChange.DropStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keyed writes that are sent again after a store has been dropped and added. */
class RepeatScenesTest extends Scene {
  private Request writeAndRecreateB(String stores) {
    begin("a b");
    Request request = write(stores);
    amend(new DropStore("B"), new AddStore("B", List.of(List.of("p"))));
    simulator.run(3_000);
    return request;
  }

  @Test
  void aWriteThatWentWithItsStoreAppliesOnceMore() {
    Request request = writeAndRecreateB("B");
    long again = repeat(request);

    assertTrue(again > request.tries().getFirst().resultNow());
    assertEquals(again, repeat(request));
  }

  @Test
  void oneThatIsLeftInPartIsRefused() {
    Request request = writeAndRecreateB("AB");
    cluster.await(cluster.clients.send(OPERATOR, request));

    assertContains("Idempotency-Key", request.failure().getMessage());
  }
}

package dev.hindsight.ledger.start;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.keeper.StatusRequest;
import dev.hindsight.ledger.log.LegacyOutlines;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.Safeguards;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The first cold start from the log of a release that had no keepers. */
class UpgradedStartTest {
  private static Layout storeOn(String node) {
    return Layout.EMPTY.with(new LayoutChange.AddStore("store", List.of(List.of(node))));
  }

  /** Answers for a node with this log, or with none. */
  private static Network.Handler ownerOf(KeptLog log) {
    return request -> {
      Decoder in = new Decoder(request);
      return CompletableFuture.completedFuture(
          LedgerRequest.of(in) == LedgerRequest.SURVEY
              ? new StatusReport(
                      KeeperMetadata.NONE.promising(StatusRequest.decode(in).era()),
                      log == null ? null : log.outline(),
                      Map.of())
                  .toBytes()
              : new LogPage(1, log.image(), 0).toBytes());
    };
  }

  @Test
  void aNodeThatWasDrainedUnderThatReleaseIsNotWaitedFor() {
    KeptLog log =
        new KeptLog(LegacyOutlines.of(0, List.of(7L), 50, 3), new LedgerState(storeOn("heir")));
    try (LocalNetworks networks = new LocalNetworks()) {
      networks.start("heir").serve(Service.KEEPER, ownerOf(null));
      NettyNetwork network = networks.start("member");
      network.serve(Service.LEDGER, ownerOf(log));
      List<String> members = List.of("member");
      MemberContext context =
          new MemberContext(
              network,
              members,
              List.of("drained", "heir"),
              storeOn("drained"),
              _ -> {},
              new Scheduler.Loop(network.loops().next()),
              Runnable::run,
              () -> 0,
              new Random(0),
              Safeguards.NONE,
              1);

      ColdStart.Seed seed = new ColdStart(context).run(members, 1, StartOrder.UNFORCED).join();

      assertFalse(seed.forced());
      assertEquals(log.outline().last().index() + 1, seed.index());
    }
  }
}

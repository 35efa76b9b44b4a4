package dev.hindsight.cli.admin;

import dev.hindsight.catalog.SnapshotReuse;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "reuse-snapshots",
    description = {
      "Let gateways answer queries from a snapshot that is up to so many milliseconds old.",
      "Writes then take that much longer, and a machine that is frozen with its clock can answer"
          + " stale. The default is 0, which is off. See docs/guides/performance.md."
    })
final class ReuseSnapshotsCommand extends ChangeCommand {
  @Parameters(paramLabel = "MILLISECONDS")
  int millis;

  @Override
  void change(Reconfiguration reconfiguration) {
    long most = SnapshotReuse.LONGEST.toMillis();
    Usage.require(millis >= 0 && millis <= most, "the milliseconds must be from 0 to " + most);
    LedgerClient ledger = reconfiguration.operator().ledger();
    Usage.require(
        Fiber.await(ledger.snapshot()).level() >= Release.THIRD_LEVEL,
        "this needs level 3; finish the upgrade first");
    long stamp = ThreadLocalRandom.current().nextLong();
    Fiber.await(ledger.amend(SnapshotReuse.set(Duration.ofMillis(millis), stamp)));
    System.out.println(
        millis == 0 ? "Snapshots are not reused." : "Snapshots are reused for " + millis + " ms.");
  }
}

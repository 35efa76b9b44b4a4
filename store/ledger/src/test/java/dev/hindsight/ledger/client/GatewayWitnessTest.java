package dev.hindsight.ledger.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.protocol.GatewayReport;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.raft.TestLedger;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class GatewayWitnessTest {

  @TempDir Path folder;

  private TestLedger ledger;
  private Network network;

  @BeforeEach
  void start() {
    ledger = new TestLedger(folder, 1);
    network = ledger.networks.start("g");
  }

  @AfterEach
  void stop() {
    ledger.close();
  }

  private GatewayWitness open(Executor disk) throws IOException {
    return new GatewayWitness(
        folder.resolve("mark"), network, new Scheduler.Loop(LoopTimers.current()), disk);
  }

  private long writeThrough(GatewayWitness witness) {
    try (LedgerClient writer = RemoteLedger.connect(network, ledger.names, List.of(), witness)) {
      return writer.amend(new Change.Setting("key", "set")).join();
    }
  }

  private long versionOnDisk() throws IOException {
    byte[] answer = open(Runnable::run).handle(GatewayReport.request(0).toBytes()).join();
    return GatewayReport.decode(new Decoder(answer)).mark().version();
  }

  @Test
  void aWriteIsOnDiskBeforeItIsAcknowledged() throws IOException {
    GatewayWitness witness = open(Runnable::run);

    assertEquals(writeThrough(witness), versionOnDisk());
    assertEquals(writeThrough(witness), versionOnDisk());
  }

  @Test
  void soIsAForcedStartBeforeAQuerySeesIt() throws IOException {
    ledger.forceAStart();
    TestLedger.await(
        () ->
            ledger
                .client
                .snapshot()
                .handle((now, _) -> now != null && now.timeline().name() != 0)
                .join());
    try (LedgerClient reader =
        RemoteLedger.connect(network, ledger.names, List.of(), open(Runnable::run))) {
      assertEquals(reader.snapshot().join().version(), versionOnDisk());
    }
  }

  /** That would take a sync in every round that brings a write. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void soIsAnotherGatewaysWriteBeforeAQuerySeesIt() throws IOException {
    ledger.write(1);
    try (LedgerClient reader =
        RemoteLedger.connect(network, ledger.names, List.of(), open(Runnable::run))) {
      assertEquals(reader.snapshot().join().version(), versionOnDisk());
    }
  }

  @Test
  void anOutdatedLedgerDoesNotLowerTheMark() throws IOException {
    Catalog outdated = ledger.read();
    writeThrough(open(Runnable::run));
    long version = writeThrough(open(Runnable::run));

    open(Runnable::run).record(new Outcome.Delivered(version - 1), outdated).join();

    assertEquals(version, versionOnDisk());
  }

  @Test
  void aFileThatHasGoneIsMadeAgain() throws IOException {
    GatewayWitness witness = open(Runnable::run);
    writeThrough(witness);
    Files.delete(folder.resolve("mark"));
    writeThrough(witness);

    assertEquals(writeThrough(witness), versionOnDisk());
  }

  @Test
  void aStalledDiskStopsNoWrite() throws IOException {
    GatewayWitness witness = open(_ -> {});

    assertTrue(writeThrough(witness) < writeThrough(witness));
  }
}

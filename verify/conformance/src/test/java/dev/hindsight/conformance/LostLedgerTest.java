package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LostLedgerTest {
  @Test
  void overrideResumesWithoutAMemberAndRebuildRecoversFromLosingThemAll() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=3", "--gateways=1")) {
      LocalCluster local = cluster.local();
      String url = "--url=" + cluster.gateway();
      String values = "SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o";
      succeeds("update", url, "INSERT DATA { <urn:s> <urn:p> 'one' }");
      cluster.command("ledger-override");
      assertTrue(
          succeeds("cluster", "ledger-rebuild", "--dir", local.folder())
              .contains("Nothing was forced"));

      cluster.command("down");
      cluster.command("start", "node-1");
      cluster.command("start", "node-2");
      assertTrue(
          succeeds("cluster", "ledger-status", "--dir", local.folder()).contains("unreachable"));
      failsWith("no store", "cluster", "ledger-waive", "b", "--dir", local.folder());
      failsWith("not every store", "cluster", "ledger-waive", "a", "--dir", local.folder());
      failsWith("start node-3", "cluster", "ledger-rebuild", "--wait=8s", "--dir", local.folder());
      cluster.command("ledger-override", "--wait=1s");
      cluster.command("ledger-rebuild", "--without=node-3");
      cluster.command("up");
      succeeds("update", url, "INSERT DATA { <urn:s> <urn:p> 'two' }");
      assertEquals("?o\n\"one\"\n\"two\"\n", succeeds("query", url, values));

      cluster.command("down");
      for (String node : local.names()) {
        Folders.delete(local.process(node).folder().resolve("ledger"));
        cluster.command("start", node);
      }
      cluster.command("ledger-rebuild");
      cluster.command("up");
      assertEquals("?o\n\"one\"\n\"two\"\n", succeeds("query", url, values));
    }
  }

  @Test
  void aLostDefaultStoreThatWasSplitIsUsedAgainAfterASalvage() throws IOException {
    try (TestCluster cluster =
        TestCluster.up(
            "--stores=a,b", "--gateways=1", "--replicas=1", "--ledgers=1", "--planners=1")) {
      LocalCluster local = cluster.local();
      String url = "--url=" + cluster.gateway();
      succeeds("update", url, "INSERT DATA { <urn:s> <urn:p> 'lost' }");
      succeeds("update", url, "INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 'kept' } }");
      cluster.command("split", "a");
      succeeds("update", url, "INSERT DATA { <urn:t> <urn:p> 'lost' }");
      cluster.command("split", "a");
      cluster.command("split", "b");
      cluster.command("down");
      Folders.delete(local.process("a-s0-r1").folder());
      Folders.delete(local.process("ledger-1").folder().resolve("ledger"));
      local.names().forEach(node -> cluster.command("start", node));

      failsWith(
          "store a to be heard", "cluster", "ledger-rebuild", "--wait=5s", "--dir", local.folder());
      cluster.command("ledger-rebuild", "--waive=a");
      assertTrue(succeeds("cluster", "up", "--dir", local.folder()).contains("cluster salvage a"));
      cluster.command("restart", "a-s0-r1");
      failsWith("--accept-loss", "cluster", "salvage", "a", "--dir", local.folder());
      cluster.command("salvage", "a", "--accept-loss");

      cluster.command("up");
      succeeds("update", url, "INSERT DATA { <urn:s> <urn:p> 'new' . <urn:t> <urn:p> 'new' }");
      assertEquals(
          "?o\n\"kept\"\n\"new\"\n\"new\"\n",
          succeeds("query", url, "SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o"));
    }
  }

  @Test
  void aLoneKeeperThatHasLostItsLogIsToldHowToStart() throws IOException {
    try (TestCluster cluster =
        TestCluster.up(
            "--nodes=1", "--gateways=1", "--replicas=1", "--ledgers=1", "--planners=1")) {
      String url = "--url=" + cluster.gateway();
      succeeds("update", url, "INSERT DATA { <urn:s> <urn:p> 'one' }");
      cluster.command("down");
      Folders.delete(cluster.local().process("node-1").folder().resolve("replica/keeper/log"));
      cluster.command("start", "node-1");

      failsWith(
          "'cluster ledger-rebuild --without node-1'",
          "cluster",
          "ledger-rebuild",
          "--wait=5s",
          "--dir",
          cluster.local().folder());
      cluster.command("ledger-rebuild", "--without", "node-1");
      cluster.command("up");
      assertEquals("?o\n\"one\"\n", succeeds("query", url, "SELECT ?o { ?s ?p ?o }"));
    }
  }

  @Test
  void onlyAForcedStartEndsTheTokensWithoutTlsToo() throws IOException {
    try (TestCluster cluster =
        TestCluster.up(
            "--nodes=1", "--gateways=1", "--replicas=1", "--ledgers=1", "--planners=1")) {
      String url = "--url=" + cluster.gateway();
      Path ledger = cluster.local().process("node-1").folder().resolve("ledger");
      Path old = ledger.resolveSibling("old-ledger");
      succeeds("token", "create", "ann", "--read=*", url);
      assertTrue(succeeds("token", "list", url).contains("ann"));
      TestFolders.copy(ledger, old);
      succeeds("update", url, "INSERT DATA { <urn:s> <urn:p> 'one' }");
      cluster.command("down");
      Folders.delete(ledger);
      Files.move(old, ledger);
      cluster.command("start", "node-1");

      cluster.command("ledger-rebuild");

      cluster.command("up");
      assertTrue(succeeds("token", "list", url).contains("ann"));
      cluster.command("ledger-rebuild", "--history=0");
      assertFalse(succeeds("token", "list", url).contains("ann"));
    }
  }
}

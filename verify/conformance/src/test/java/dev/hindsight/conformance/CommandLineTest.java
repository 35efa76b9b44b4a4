package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.cli.Main;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.ConfigJson;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandLineTest {
  private static TestCluster cluster;
  private static String url;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.up("--stores", "drugs,genes", "--nodes", "1", "--replicas", "1");
    url = "--url=" + cluster.gateway();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String csv(String query) {
    return succeeds("query", url, "--format", "csv", query).replace("\r\n", " ").strip();
  }

  @Test
  void aFoldersFilesGoToTheStoresThatTheyName() throws IOException {
    Files.writeString(folder.resolve("drugs.ttl"), "\uFEFF<urn:a> <urn:folder> \"é\" .\r\n");
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(folder.resolve("GENES.NT.GZ")))) {
      out.write("<urn:b> <urn:folder> \"2\" .\n".getBytes(UTF_8));
    }
    succeeds("load", url, folder);
    assertEquals(
        "g,o urn:store:drugs,é urn:store:genes,2",
        csv("SELECT ?g ?o { GRAPH ?g { ?s <urn:folder> ?o } } ORDER BY ?g"));
  }

  @Test
  void settingsFromAnOlderFolderChangeOnlyWhatTheyName() throws IOException {
    Path config = cluster.local().folder().resolve(ClusterConfig.FILE_NAME);
    String address = cluster.local().config().gateways().getFirst() + "/data";
    cluster.command("set", "--allow-address", address);
    String older = Files.readString(config);
    cluster.command("set", "--allow-address", "");

    for (String command : List.of("set", "up")) {
      Files.writeString(config, older);
      cluster.command(command, "--max-timeout", "");

      Shell.failsWith("allow", "update", url, "LOAD <" + address + "?default>");
      assertFalse(Files.readString(config).contains(address));
    }
  }

  @Test
  void aSchemaGraphThatTheClusterLacksIsRefusedByName() {
    String folder = cluster.local().folder().toString();
    Shell.failsWith(
        "urn:store:drgus", "cluster", "set", "--dir", folder, "--schema", "urn:store:drgus");
    cluster.command("set", "--schema", "urn:store:drugs");
    cluster.command("set", "--schema", "");
  }

  @Test
  void ofTwoChangesToOnePolicyTheSecondIsRefused() {
    try (AdminClient operator = cluster.local().connect()) {
      Catalog read = operator.ledger().snapshot().join();
      cluster.command("set", "--allow-origin", "https://first.example");
      Change second = cluster.local().config().settings().policy().asOf(read).replacing(read);
      assertThrows(CompletionException.class, () -> operator.ledger().amend(second).join());
    } finally {
      cluster.command("set", "--allow-origin", "");
    }
  }

  @Test
  void anUpdateSaysWhatItsLoadLeftOut() throws IOException {
    Files.writeString(folder.resolve("a.jsonld"), "{\"urn:loaded\": 1, \"nmae\": 2}");
    HttpServer site =
        SimpleFileServer.createFileServer(
            new InetSocketAddress("127.0.0.1", 0), folder, SimpleFileServer.OutputLevel.NONE);
    site.start();
    try {
      String address = "http://127.0.0.1:" + site.getAddress().getPort() + "/a.jsonld";
      cluster.command("set", "--allow-address", address);

      Shell update = Shell.run("update", url, "LOAD <" + address + ">");

      assertEquals(0, update.status(), update.error());
      assertEquals("Skipped the key \"nmae\": no @context defines it.", update.error().strip());
    } finally {
      site.stop(0);
    }
  }

  @Test
  void keysThatDifferOnlyInAnUmlautAreTwoKeys() {
    for (String key : new String[] {"Müller", "Möller", "Möller"}) {
      succeeds("update", url, "--idempotency-key", key, "INSERT DATA { [] <urn:keyed> 1 }");
    }
    assertEquals("n 2", csv("SELECT (COUNT(*) AS ?n) { ?s <urn:keyed> 1 }"));
  }

  @Test
  void outputThatCannotBeWrittenFailsTheCommand() {
    PrintStream usual = System.out;
    PrintStream closed = new PrintStream(OutputStream.nullOutputStream(), true, UTF_8);
    closed.close();
    System.setOut(closed);
    try {
      assertEquals(1, Main.run("query", url, "ASK {}"));
    } finally {
      System.setOut(usual);
    }
  }

  @Test
  void eachStoreThatWasNotLoadedHasItsOwnCause() throws IOException {
    Files.writeString(folder.resolve("drugs.nt"), "oops\n");
    Files.writeString(folder.resolve("genes.nt"), "\n\noops\n");
    failsWith("drugs.nt, line 1", "load", url, folder);
    failsWith("genes.nt, line 3", "load", url, folder);
  }

  @Test
  void oneBadFileLoadsNoneOfItsStoresFiles() throws IOException {
    Path good = Files.writeString(folder.resolve("good.nt"), "<urn:a> <urn:atomic> \"1\" .\n");
    Path bad = Files.writeString(folder.resolve("bad.nt"), "<urn:b> <urn:atomic> \"2\" .\noops\n");
    failsWith("bad.nt, line 2", "load", url, "--store", "drugs", good, bad);
    assertEquals("false\n", succeeds("query", url, "ASK { ?s <urn:atomic> ?o }"));

    succeeds("load", url, "--store", "drugs", "--skip-bad", good, bad);
    assertEquals("o 1 2", csv("SELECT ?o { ?s <urn:atomic> ?o } ORDER BY ?o"));
  }

  @Test
  void filesOfOneLoadShareNoBlankNodes() throws IOException {
    Path one = Files.writeString(folder.resolve("one.nt"), "_:x <urn:blank> \"1\" .\n");
    Path two = Files.writeString(folder.resolve("two.nt"), "_:x <urn:blank> \"2\" .\n");
    succeeds("load", url, "--graph", "urn:g", one, two);
    assertEquals("n 2", csv("SELECT (COUNT(DISTINCT ?s) AS ?n) { ?s <urn:blank> ?o }"));
  }

  @Test
  void updateQueryExplainAndExportAgree() throws IOException {
    succeeds("update", url, "INSERT DATA { <urn:c> <urn:written> 'x' }");
    Path query =
        Files.writeString(folder.resolve("q.rq"), "\uFEFFSELECT * { ?s <urn:written> ?o }");
    assertEquals(
        "?s       ?o\n<urn:c>  \"x\"\n(1 row)\n",
        succeeds("query", url, "--file", query, "--format", "table"));
    assertEquals(
        "<urn:c> <urn:written> \"x\" .\n",
        succeeds("query", url, "--format", "nt", "CONSTRUCT WHERE { ?s <urn:written> ?o }"));
    assertTrue(succeeds("explain", url, "--analyze", "--file", query).contains("drugs"));
    assertTrue(succeeds("export", url).contains("<urn:c> <urn:written> \"x\" <urn:store:drugs>"));
  }

  @Test
  void statusNamesEachNodesProcessRolesAndShards() throws IOException {
    JsonNode status =
        ConfigJson.MAPPER.readTree(
            succeeds("cluster", "status", "--json", "--dir", cluster.local().folder()));
    JsonNode node = status.path("nodes").path(0);
    assertEquals(cluster.gateway().toString(), status.path("gateways").path(0).asText());
    assertTrue(ProcessHandle.of(node.path("pid").asLong()).isPresent());
    assertEquals("[\"gateway\",\"replica\",\"ledger\",\"planner\"]", node.path("roles").toString());
    assertEquals("{\"store\":\"genes\",\"shard\":0}", node.path("shards").path(1).toString());
    assertEquals("ready", node.path("state").asText());
  }

  @Test
  void mistakesGetOneLineThatNamesTheCause() throws IOException {
    Path unknown = Files.writeString(folder.resolve("drugs.dat"), "");
    Path empty = Files.writeString(folder.resolve("empty.nt"), "");
    failsWith("line 1", "query", url, "SELEKT");
    failsWith("UTF-8 locale", "update", url, "INSERT DATA { <urn:a> <urn:p> 'caf\uFFFD' }");
    failsWith("either as TEXT or with --file", "query", url);
    failsWith(
        "no gateway answers",
        "query",
        "--url=http://127.0.0.1:" + TestCluster.freePorts(),
        "ASK {}");
    failsWith("give --format", "load", url, "--store", "drugs", unknown);
    failsWith("no such file", "load", url, "--store", "drugs", folder.resolve("absent.nt"));
    failsWith("nowhere", "load", url, "--store", "nowhere", empty);
    failsWith("no cluster in", "cluster", "status", "--dir", folder);
    failsWith("already running", "cluster", "start", "node-1", "--dir", cluster.local().folder());
    failsWith("no store b", "cluster", "up", "--dir", folder, "--stores", "a", "--mirror", "a=b");
    failsWith("names 'b'", "cluster", "up", "--dir", folder, "--stores", "a", "--no-copy", "b");
    failsWith(
        "names 'typo'", "cluster", "up", "--dir", cluster.local().folder(), "--no-copy", "typo");
    failsWith(
        "names 'Drugs'", "cluster", "set", "--dir", cluster.local().folder(), "--no-copy", "Drugs");
    failsWith("nothing at /copies/9", "copies", url, "9");
    failsWith("Unknown option", "cluster", "up", "--dir", folder, "--shard", "2");
  }

  @Test
  void upOnATakenPortFailsAndLeavesNothingRunning() throws IOException {
    int taken = cluster.gateway().getPort();
    failsWith(
        String.valueOf(taken),
        "cluster",
        "up",
        "--dir",
        folder,
        "--nodes",
        2,
        "--replicas",
        1,
        "--gateways",
        1,
        "--port",
        taken);
    LocalCluster failed = LocalCluster.open(folder);
    failed.names().forEach(name -> assertEquals(Optional.empty(), failed.process(name).find()));
  }
}

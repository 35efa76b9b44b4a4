package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.Folders;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.deploy.Authority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SubmissionPublisher;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code cluster init} writes, run by {@code hindsight node} as on real machines. */
class RealMachinesTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private Machines machines;

  @TempDir Path folder;

  @AfterEach
  void stop() {
    machines.close();
  }

  private String tokenFile(String token) throws IOException {
    return "--token-file=" + Files.writeString(Files.createTempFile(folder, "token", ""), token);
  }

  private void checkChangingCertificates(Path out, int port, String admin) throws IOException {
    String byName = "--url=https://localhost:" + port;
    String trust = "--authority=" + out.resolve("authority.pem");
    failsWith("cannot trust", "stores", byName, trust, admin);
    succeeds("cluster", "set", "--dir", out, "--balancer", "localhost");
    Secrets own = new Secrets(folder.resolve("node-1"));
    Secrets renewed = new Secrets(out).issuedTo("node-1");
    Files.copy(renewed.certificate(), own.certificate(), REPLACE_EXISTING);
    Path log = folder.resolve("node-1/log");
    assertTrue(Polling.await(PATIENCE, () -> has(log, "Keeping the former certificate")));
    succeeds("stores", "--url=https://127.0.0.1:" + port, trust, admin);
    Files.copy(renewed.key(), own.key(), REPLACE_EXISTING);
    assertTrue(
        Polling.await(PATIENCE, () -> Shell.run("stores", byName, trust, admin).status() == 0));

    Secrets company = new Secrets(folder.resolve("company"));
    Authority.create(company).issue("sparql", List.of("localhost"), company);
    Files.copy(company.key(), own.folder().resolve("https-key.pem"));
    Path certificate =
        Files.copy(company.certificate(), own.folder().resolve("https-certificate.pem"));
    String trustCompany = "--authority=" + company.authority();
    assertTrue(
        Polling.await(
            PATIENCE, () -> Shell.run("stores", byName, trustCompany, admin).status() == 0));
    Files.delete(certificate);
    assertTrue(
        Polling.await(PATIENCE, () -> Shell.run("stores", byName, trust, admin).status() == 0));
  }

  private static void checkAnOlderFolderGuessesNoPort(Path out, int port) throws IOException {
    Path config = out.resolve(ClusterConfig.FILE_NAME);
    String older = Files.readString(config);
    succeeds("cluster", "add-gateway", "--dir", out, "--host", "127.0.0.1:" + (port + 10));
    String newer = Files.readString(config);
    Files.writeString(config, older);
    failsWith(
        "give --port",
        "cluster",
        "add-gateway",
        "--dir",
        out,
        "--host",
        "127.0.0.1:" + (port + 11));
    Files.writeString(config, newer);
    succeeds("cluster", "remove-node", "--dir", out, "gateway-1");
  }

  private static boolean has(Path file, String words) {
    try {
      return Files.readString(file).contains(words);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void checkAStoppingGatewayFinishesALoad(Path out, int port) throws IOException {
    Secrets secrets = new Secrets(out);
    String url = "https://127.0.0.1:" + port;
    SubmissionPublisher<ByteBuffer> file = new SubmissionPublisher<>();
    try (GatewayClient client = new GatewayClient(url, secrets.rootToken(), secrets.authority())) {
      FutureTask<JsonNode> load =
          new FutureTask<>(
              () ->
                  client.json(
                      client
                          .request("/load", "format", "nt")
                          .POST(HttpRequest.BodyPublishers.fromPublisher(file))));
      Thread.ofPlatform().start(load);
      Object[] list = {
        "queries",
        "list",
        "--url=" + url,
        "--authority=" + secrets.authority(),
        "--token-file=" + secrets.adminToken()
      };
      assertTrue(Polling.await(PATIENCE, () -> Shell.run(list).out().contains("/load")));
      machines.process("node-1").destroy();
      assertTrue(
          Polling.await(PATIENCE, () -> Shell.run(list).error().contains("no gateway answers")));
      file.submit(UTF_8.encode("<urn:s> <urn:late> <urn:o> ."));
      file.close();
      assertEquals(1, assertDoesNotThrow(() -> load.get()).get("triples").asInt());
    }
    machines.process("node-1").onExit().join();
  }

  @Test
  void nodesAndClientsUseTheGeneratedCredentials() throws IOException {
    int port = TestCluster.freePorts();
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1\n");
    Path out = folder.resolve("out");
    machines = new Machines(folder, out);
    succeeds(
        "cluster",
        "init",
        "--hosts",
        hosts,
        "--out",
        out,
        "--stores",
        "a,b",
        "--replicas",
        1,
        "--port",
        port,
        "--node-port",
        port + 1);
    machines.startOnItsOwnFiles("node-1");
    machines.awaitReady();
    String url = "--url=https://127.0.0.1:" + port;
    String trust = "--authority=" + out.resolve("authority.pem");
    String admin = "--token-file=" + out.resolve("admin.token");
    String insert = "INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }";
    String ask = "ASK { ?s ?p ?o }";

    failsWith("--authority", "query", url, admin, ask);
    failsWith("UNAUTHENTICATED", "query", url, trust, ask);
    succeeds("update", url, trust, admin, insert);
    String token = succeeds("token", "create", "ann", "--read", "a", url, trust, admin);
    String ann = tokenFile(token);
    assertEquals("false\n", succeeds("query", url, trust, ann, ask));
    failsWith("FORBIDDEN", "update", url, trust, ann, insert);
    succeeds("token", "revoke", "ann", url, trust, admin);
    failsWith("UNAUTHENTICATED", "query", url, trust, ann, ask);

    succeeds("cluster", "add-node", "--dir", out, "--host", "127.0.0.1:" + (port + 2));
    machines.startOnItsOwnFiles("node-2");
    machines.awaitReady();
    checkAnOlderFolderGuessesNoPort(out, port);
    succeeds("cluster", "set", "--dir", out, "--no-copy", "a");
    Shell refused = Shell.run("cluster", "drain", "node-1", "--dir", out);
    assertTrue(refused.status() == 1 && refused.error().contains("say with --on"), refused::error);
    succeeds("cluster", "set", "--dir", out, "--no-copy", "");
    succeeds("cluster", "drain", "node-1", "--dir", out);
    assertEquals("true\n", succeeds("query", url, trust, admin, "--cache", "off", ask));

    checkChangingCertificates(out, port, admin);
    succeeds("cluster", "set", "--dir", out, "--allow-address", "https://127.0.0.1:" + port);
    // It is allowed, and fails only because the gateway does not trust its own certificate.
    failsWith(
        "SERVICE_FAILED",
        "query",
        url,
        trust,
        admin,
        "ASK { SERVICE <https://127.0.0.1:%d> { ?s ?p ?o } }".formatted(port));
    checkAStoppingGatewayFinishesALoad(out, port);
    String audit = Files.readString(folder.resolve("node-1/data/audit.jsonl"));
    assertTrue(audit.contains("cluster drain node-1") && audit.contains("POST /load"), audit);
    machines.start("node-1");
    machines.awaitReady();

    String heir = tokenFile(succeeds("token", "create", "heir", "--admin", "*", url, trust, admin));
    succeeds("token", "revoke", "root", url, trust, heir);
    stop();
    Folders.delete(folder.resolve("node-1/data/ledger"));
    machines.start("node-1");
    machines.start("node-2");
    machines.awaitReady();
    // The gateway may hear where node-2 is a moment after it hears what node-2 holds.
    assertTrue(
        Polling.await(
            Duration.ofMinutes(1),
            () -> Shell.run("query", url, trust, heir, ask).out().equals("true\n")));
    succeeds("token", "create", "ann", "--read", "a", url, trust, heir);
    failsWith("UNAUTHENTICATED", "query", url, trust, admin, ask);
  }
}

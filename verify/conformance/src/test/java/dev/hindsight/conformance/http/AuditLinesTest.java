package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The audit log names each change once, with all that it touched, and holds no secret. */
class AuditLinesTest extends OnSmallCluster {
  /** The last line of the write that got this reply, once there are so many. */
  private String lineOf(Client.Reply reply, int lines) {
    String version = "\"version\":" + reply.ok().header("Hindsight-Version") + ",";
    Supplier<List<String>> found =
        () ->
            cluster
                .auditText()
                .lines()
                .filter(line -> line.endsWith("}") && line.replace('}', ',').contains(version))
                .toList();
    await(() -> found.get().size() >= lines);
    return found.get().getLast().replace('"', '\'');
  }

  private void assertAudited(Client.Reply reply, String... parts) {
    String line = lineOf(reply, 1);
    Stream.of(parts).forEach(part -> assertTrue(line.contains(part), part + " in " + line));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 3000})
  void allGraphsAndStoresAreNamed(int count) {
    String quads =
        IntStream.range(1, count)
                .mapToObj("<urn:s> <urn:p> <urn:o> <urn:g%d> .\n"::formatted)
                .collect(Collectors.joining())
            + "<urn:s> <urn:p> <urn:o> <urn:store:b> .";

    assertAudited(
        client.send("POST", "/load", "application/n-quads", quads),
        "'stores':['a','b']",
        "'graphsCount':" + count,
        "'urn:g29'",
        "'urn:store:b'");
  }

  @Test
  void aLargePatchNamesTheGraphsOfItsGraphlessDeletions() {
    load("b", "<urn:gene> <urn:p> <urn:o> .");
    String patch =
        "TX .\nD <urn:gene> <urn:p> <urn:o> .\n"
            + numbered(2500).replace("<urn:s", "A <urn:s")
            + "TC .\n";

    assertAudited(
        client.send("POST", "/load", "application/rdf-patch", patch),
        "'urn:store:b'",
        "'deleted':1,",
        "'inserted':2500,");
  }

  @Test
  void creationsReplacementsAndRollbacksNameTheirGraphs() {
    assertAudited(
        client.send(
            "POST", "/update?store=b", "application/sparql-update", "CREATE GRAPH <urn:trial>"),
        "'urn:trial'");
    String before =
        client
            .update("INSERT DATA { GRAPH <urn:trial> { <urn:s> <urn:p> 1, 2 } }")
            .ok()
            .header("Hindsight-Version");

    assertAudited(
        client.send("POST", "/load?store=b&replace=true", "application/n-triples", numbered(1)),
        "'urn:trial'");
    assertAudited(
        client.send("POST", "/rollback?store=b&to=" + before),
        "'graphs':['urn:trial']",
        "'inserted':2,");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void aRepeatClaimsNoChange(int count) {
    Supplier<Client.Reply> load =
        () ->
            client
                .with("Idempotency-Key", "k" + count)
                .send("POST", "/load", "application/n-triples", numbered(count));
    assertAudited(load.get(), "'inserted':" + count);

    String line = lineOf(load.get(), 2);
    assertTrue(line.contains("'repeat':true") && !line.contains("inserted"), line);
  }

  @Test
  void aSecretInPlaceOfANameIsLeftOut() {
    Client root = cluster.gateway("root-secret", List.of(), List.of()).token("root-secret");
    String order = "{\"name\": \"ann\", \"read\": [\"a\"]}";
    String secret = root.issue(order);

    for (String target :
        List.of("/tokens/" + secret, "/tokens/root-secret", "/queries/" + secret)) {
      assertEquals(404, root.send("DELETE", target).status());
    }

    await(
        () -> cluster.auditText().lines().filter(line -> line.contains("NOT_FOUND")).count() == 3);
    assertFalse(
        cluster.auditText().contains(secret) || cluster.auditText().contains("root-secret"));
  }

  @Test
  void aNameThatResemblesASecretHidesNeitherCallerNorGraph() {
    String name = "hs_" + "a".repeat(32);
    String order = "{\"name\": \"" + name + "\", \"write\": [\"a\"]}";
    String secret = client.issue(order);

    assertAudited(
        client
            .token(secret)
            .update("INSERT DATA { GRAPH <urn:" + name + "> { <urn:s> <urn:p> 1 } }"),
        "'caller':'" + name,
        "'urn:" + name);
    assertEquals(
        400,
        client.send("POST", "/tokens", "application/json", order.replace(name, secret)).status());
  }

  @Test
  void takingAGraphNamesBothStores() {
    client.send("POST", "/claim?store=a&prefix=urn:taken:").ok();

    assertAudited(
        client.send("POST", "/claim?store=b&take=true", "text/plain", "urn:taken:1\n"),
        "'stores':['a','b']");
  }
}

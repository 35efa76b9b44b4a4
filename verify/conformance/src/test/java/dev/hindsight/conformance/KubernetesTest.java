package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.hindsight.core.Folders;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.ConfigJson;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The manifests fit what {@code cluster init} writes, and their commands and probes work. */
class KubernetesTest {
  private static final String HOSTS = "hindsight-1 east\nhindsight-2 west\nhindsight-3 3\n";

  private final Map<String, Pod> pods = new TreeMap<>();
  private List<JsonNode> objects;
  private ClusterConfig config;
  private Path out;

  @TempDir Path folder;

  @AfterEach
  void stop() {
    pods.values().forEach(Pod::close);
  }

  /** Makes a cluster and its manifests. Gives the script's complaint, if any. */
  private String write(String hosts) throws Exception {
    Programs.require("jq");
    out = folder.resolve("prod");
    int port = TestCluster.freePorts();
    succeeds(
        "cluster",
        "init",
        "--hosts=" + Files.writeString(folder.resolve("hosts.txt"), hosts),
        "--out=" + out,
        "--gateways=2",
        "--balancer=localhost",
        "--port=" + port,
        "--node-port=" + (port + 1));
    config = ClusterConfig.read(out.resolve(ClusterConfig.FILE_NAME));
    Path errors = folder.resolve("errors");
    Process script =
        new ProcessBuilder("../../packaging/kubernetes/manifests", out.toString(), "hindsight:1")
            .redirectError(errors.toFile())
            .start();
    objects =
        new YAMLMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(script.getInputStream())
            .readAll();
    int status = script.waitFor();
    String complaint = Files.readString(errors);
    assertEquals(complaint.isEmpty(), status == 0, complaint);
    return complaint;
  }

  private List<JsonNode> all(String kind) {
    return objects.stream().filter(each -> each.get("kind").asText().equals(kind)).toList();
  }

  private JsonNode object(String kind, String name) {
    return all(kind).stream().filter(each -> nameOf(each).equals(name)).findFirst().orElseThrow();
  }

  private static String nameOf(JsonNode object) {
    return object.at("/metadata/name").textValue();
  }

  private List<String> selectedBy(JsonNode selector) {
    return all("StatefulSet").stream()
        .filter(
            set ->
                set.at("/spec/template/metadata/labels")
                    .properties()
                    .containsAll(selector.properties()))
        .map(KubernetesTest::nameOf)
        .toList();
  }

  @Test
  void eachNodeHasItsAddressAndZoneAndOnlyOneMayBeEvicted() throws Exception {
    assertEquals("", write(HOSTS));

    assertFalse(objects.toString().contains("${"));
    for (NodeConfig node : config.nodes()) {
      JsonNode service = object("Service", node.name());
      assertEquals(node.address(), nameOf(service) + ":" + service.at("/spec/ports/0/port"));
      assertEquals(List.of(node.name()), selectedBy(service.requiredAt("/spec/selector")));
      JsonNode set = object("StatefulSet", node.name());
      assertEquals(List.of(node.name()), selectedBy(set.requiredAt("/spec/selector/matchLabels")));
      JsonNode place = set.at("/spec/template/spec/nodeSelector");
      assertEquals(node.zone(), place.get("topology.kubernetes.io/zone").textValue());
    }
    assertEquals(
        config.namesWith(Role.GATEWAY),
        selectedBy(object("Service", "hindsight").requiredAt("/spec/selector")));
    JsonNode budget = object("PodDisruptionBudget", "hindsight");
    assertEquals(3, selectedBy(budget.requiredAt("/spec/selector/matchLabels")).size());
    assertEquals(
        List.of("hindsight-1", "hindsight-2", "hindsight-3"),
        budget
            .at("/spec/selector/matchExpressions/0/values")
            .valueStream()
            .map(JsonNode::asText)
            .toList());
    assertEquals(2, budget.at("/spec/minAvailable").intValue());
    assertFalse(objects.toString().contains("authority-key"));
    String mounted =
        new String(
            Base64.getDecoder()
                .decode(object("ConfigMap", "hindsight").at("/binaryData/cluster.json").asText()),
            UTF_8);
    assertEquals(
        ConfigJson.MAPPER.readTree(out.resolve(ClusterConfig.FILE_NAME).toFile()).toString(),
        mounted.strip());
  }

  @ParameterizedTest
  @CsvSource({"a east;b.example west;c north, cannot name", "a east;b west;c, has no zone"})
  void hostsThatDoNotFitAreRefusedBeforeAnythingIsPrinted(String hosts, String words)
      throws Exception {
    String complaint = write(hosts.replace(';', '\n'));

    assertTrue(complaint.contains(words), complaint);
    assertEquals(List.of(), objects);
  }

  private static void await(Pod pod, String... probes) {
    for (String probe : probes) {
      assertTrue(
          Polling.await(Duration.ofMinutes(3), () -> pod.passes(probe)),
          () -> probe + " never passed:\n" + NodeLogs.end(pod.log()));
    }
  }

  private String onFirstGateway(String command, String text) {
    return succeeds(
        command,
        "--url=https://localhost:" + pods.get("hindsight-1").port("https"),
        "--authority=" + out.resolve("authority.pem"),
        "--token-file=" + out.resolve("admin.token"),
        text);
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "it needs several addresses on loopback")
  void thePodsFormAClusterAndTheirProbesFollowIt() throws Exception {
    assertEquals("", write(HOSTS));
    Path dns = folder.resolve("dns");
    StringBuilder records = new StringBuilder();
    for (JsonNode set : all("StatefulSet")) {
      String address = "127.0.0." + (pods.size() + 1);
      records.append(address).append(' ').append(nameOf(set)).append('\n');
      pods.put(nameOf(set), new Pod(set, this::object, folder.resolve(nameOf(set)), address, dns));
    }
    Files.writeString(dns, records);

    Pod first = pods.get("hindsight-1");
    first.start();
    await(first, "livenessProbe");
    assertFalse(first.passes("startupProbe") || first.passes("readinessProbe"));
    assertFalse(pods.get("hindsight-3").passes("livenessProbe"));

    pods.get("hindsight-2").start();
    pods.get("hindsight-3").start();
    pods.values().forEach(pod -> await(pod, "startupProbe", "readinessProbe", "livenessProbe"));
    onFirstGateway("update", "INSERT DATA { <urn:s> <urn:p> 'kept' }");

    // The first pod gets a new disk. Once its probe passes, the budget lets the next one go.
    first.stop();
    Folders.delete(first.mount("data").resolve("data").toRealPath());
    first.start();
    await(first, "startupProbe");
    pods.get("hindsight-2").stop();
    assertTrue(onFirstGateway("query", "SELECT ?o { ?s <urn:p> ?o }").contains("kept"));
    await(first, "readinessProbe");

    pods.get("hindsight-2").start();
    pods.values().forEach(pod -> await(pod, "readinessProbe"));
    aPodThatCannotVoteIsNotReady(first);
    aPodThatCannotVoteIsNotReady(pods.get("hindsight-3"));

    pods.get("hindsight-3").hang();
    awaitFailure(pods.get("hindsight-3"), "livenessProbe");
  }

  private void aPodThatCannotVoteIsNotReady(Pod pod) throws Exception {
    pod.limitFileSize("0");
    awaitFailure(pod, "readinessProbe");
    await(pod, "livenessProbe");
    pod.limitFileSize("unlimited");
    pods.values().forEach(each -> await(each, "readinessProbe"));
  }

  private static void awaitFailure(Pod pod, String probe) {
    assertTrue(
        Polling.await(Duration.ofMinutes(1), () -> !pod.passes(probe)), probe + " never failed");
  }
}

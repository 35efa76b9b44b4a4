package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.conformance.Shell;
import dev.hindsight.gateway.http.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two gateways that need a token, and servers that their store {@code a} may follow. */
@Timeout(120)
abstract class WithSource {
  static final String ROOT = "root-token";
  static final String PASSWORD = "open sesame 93";
  static final String BASIC =
      Base64.getEncoder().encodeToString(("team:" + PASSWORD).getBytes(UTF_8));
  static final List<String> GATEWAYS = List.of("g1", "g2");

  @TempDir Path folder;
  MockSource source;

  /** A second server that is allowed. */
  MockSource mirror;

  SmallCluster cluster;
  Client one;
  Client two;

  @BeforeEach
  void start() throws IOException {
    source = new MockSource();
    mirror = new MockSource();
    source.turtle = triples(0, 30);
    cluster = new SmallCluster(folder.resolve("cluster"));
    startGateways();
  }

  void startGateways() {
    List<Client> gateways =
        cluster.gateways(GATEWAYS, ROOT, List.of(source.address(), mirror.address()));
    one = gateways.getFirst().token(ROOT);
    two = gateways.getLast().token(ROOT);
  }

  @AfterEach
  void stop() throws Exception {
    source.close();
    mirror.close();
    cluster.close();
  }

  static String triples(int from, int to) {
    return OnSmallCluster.numbered(to)
        .lines()
        .skip(from)
        .map(line -> line + "\n")
        .collect(Collectors.joining());
  }

  Client holderOf(String grant) {
    return new Client(two.url(), List.of()).token(one.issue(grant));
  }

  String endpoint() {
    return source.address() + "sparql";
  }

  static Client.Reply set(Client at, Object... members) {
    return at.send(
        "PUT",
        "/sources/a",
        "application/json",
        new String(Json.write(Json.object(members)), UTF_8));
  }

  static Client.Reply refresh(Client at) {
    return at.send("POST", "/sources/a/refresh");
  }

  static JsonNode status(Client at) {
    return at.get("/sources/a").ok().json();
  }

  static long newest(Client at) {
    return OnTwoClusters.version(at.query("ASK {}"));
  }

  String credentialFile() throws IOException {
    source.authorization = "Basic " + BASIC;
    return Files.writeString(folder.resolve("credential"), "team:" + PASSWORD + "\n").toString();
  }

  Shell command(Client at, Object... arguments) throws IOException {
    Path token = Files.writeString(folder.resolve("token"), ROOT);
    return Shell.run(
        Stream.concat(Stream.of(arguments), Stream.of("--url", at.url(), "--token-file", token))
            .toArray());
  }
}

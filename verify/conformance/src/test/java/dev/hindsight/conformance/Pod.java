package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;

/**
 * A StatefulSet's pod as a local process. A folder stands for its file system, and an address on
 * loopback for its network.
 */
final class Pod implements AutoCloseable {
  private static final Path PACKAGING = Path.of("../../packaging");

  /** No part of a node may depend on the locale. */
  private static final String OWN_DIGITS = "-Duser.language=ar -Duser.country=EG";

  private final JsonNode container;
  private final Path root;
  private final String address;
  private final ProcessBuilder builder;
  private final NodeLogs logs;
  private Process process;

  /** Lays out its files. {@code objects} finds a manifest by its kind and name. */
  Pod(
      JsonNode set,
      BiFunction<String, String, JsonNode> objects,
      Path root,
      String address,
      Path dns)
      throws IOException {
    this.root = root;
    this.address = address;
    logs = new NodeLogs(root.getParent());
    container = set.at("/spec/template/spec/containers/0");
    Path config = mount("config");
    for (JsonNode source :
        named(set.at("/spec/template/spec/volumes"), "config").at("/projected/sources")) {
      JsonNode files =
          source.has("secret")
              ? objects.apply("Secret", source.at("/secret/name").asText()).get("data")
              : objects.apply("ConfigMap", source.at("/configMap/name").asText()).get("binaryData");
      for (Map.Entry<String, JsonNode> file : files.properties()) {
        Files.write(
            config.resolve(file.getKey()), Base64.getDecoder().decode(file.getValue().asText()));
      }
    }
    mount("data");
    List<String> command = new ArrayList<>(List.of(installImage().toString()));
    container
        .get("args")
        .forEach(word -> command.add(word.asText().replace("=/", "=" + root + "/")));
    command.addAll(List.of("--listen=" + address, "--loops=1"));
    builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder
        .environment()
        .put(
            "HINDSIGHT_JAVA_OPTIONS",
            "-Xms128m -Xmx1g "
                + OWN_DIGITS
                + " -Djdk.net.hosts.file="
                + dns
                + " -Djava.io.tmpdir="
                + mount("tmp"));
  }

  /** Puts the launcher at the Dockerfile's entry point, and the test's classes beside it. */
  private Path installImage() throws IOException {
    String entry =
        Files.readString(PACKAGING.resolve("Dockerfile")).replaceFirst("(?s).*\nENTRYPOINT", "");
    Path launcher = Path.of(root + new ObjectMapper().readTree(entry).get(0).asText());
    Path bin = Files.createDirectories(launcher.getParent());
    for (String name : List.of("hindsight", "java.sh")) {
      Files.copy(PACKAGING.resolve(name), bin.resolve(name));
    }
    Path lib = Files.createDirectories(bin.resolveSibling("lib/current"));
    Files.copy(
        Path.of("../../server/cli/src/main/resources/jvm.options"), lib.resolve("jvm.options"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(part -> Path.of(part).toUri().toString())
            .collect(Collectors.joining(" "));
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    new JarOutputStream(Files.newOutputStream(lib.resolve("all.jar")), manifest).close();
    return launcher;
  }

  Path mount(String volume) throws IOException {
    return Files.createDirectories(
        Path.of(root + named(container.get("volumeMounts"), volume).get("mountPath").asText()));
  }

  private static JsonNode named(JsonNode list, String name) {
    return list.valueStream()
        .filter(each -> each.get("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  int port(String name) {
    return named(container.get("ports"), name).get("containerPort").asInt();
  }

  Path log() {
    return root.resolve("log");
  }

  void start() throws IOException {
    process = builder.start();
  }

  /** Sends SIGTERM, and waits. */
  void stop() {
    process.destroy();
    process.onExit().join();
  }

  void hang() throws IOException, InterruptedException {
    run("bash", "-c", "kill -STOP " + process.pid());
  }

  /** With a limit of 0, its disk takes no write. */
  void limitFileSize(String bytes) throws IOException, InterruptedException {
    run("prlimit", "--pid=" + process.pid(), "--fsize=" + bytes + ":");
  }

  private static void run(String... command) throws IOException, InterruptedException {
    assertEquals(0, new ProcessBuilder(command).start().waitFor());
  }

  /** Tries a probe, such as {@code readinessProbe}, once. Like the kubelet, it checks no name. */
  boolean passes(String kind) {
    JsonNode probe = container.get(kind);
    try {
      JsonNode get = probe.get("httpGet");
      assertEquals("HTTPS", get.get("scheme").asText());
      String url =
          "https://" + address + ":" + port(get.get("port").asText()) + get.get("path").asText();
      HttpsURLConnection request = (HttpsURLConnection) URI.create(url).toURL().openConnection();
      SslContextBuilder trusting =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(mount("config").resolve("authority.pem").toFile());
      request.setSSLSocketFactory(((JdkSslContext) trusting.build()).context().getSocketFactory());
      request.setHostnameVerifier((_, _) -> true);
      request.setReadTimeout(1_000 * probe.get("timeoutSeconds").asInt());
      try {
        return request.getResponseCode() == 200;
      } finally {
        request.disconnect();
      }
    } catch (IOException unanswered) {
      return false;
    }
  }

  @Override
  public void close() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
      logs.keep(root.getFileName().toString(), log());
    }
  }
}

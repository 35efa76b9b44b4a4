package dev.hindsight.node.config;

import static java.util.Objects.requireNonNull;

import dev.hindsight.gateway.http.HttpsFiles;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.Credentials;
import dev.hindsight.wire.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The credential files that lie beside a configuration. */
public record Secrets(Path folder) {
  /** The name under which commands call nodes. */
  public static final String OPERATOR = "operator";

  /** A node's own files: beside its configuration, or where {@code cluster init} left them. */
  public static Secrets of(String node, Path configFile) {
    Secrets beside = new Secrets(requireNonNull(configFile.toAbsolutePath().getParent()));
    return Files.exists(beside.issuedTo(node).key()) ? beside.issuedTo(node) : beside;
  }

  public Secrets issuedTo(String node) {
    return new Secrets(folder.resolve("nodes").resolve(node));
  }

  public Path authority() {
    return folder.resolve("authority.pem");
  }

  /** Only the operator's folder has this. */
  public Path authorityKey() {
    return folder.resolve("authority-key.pem");
  }

  public Path certificate() {
    return folder.resolve("certificate.pem");
  }

  public Path key() {
    return folder.resolve("key.pem");
  }

  /** What a gateway shows to clients: the company's own certificate if it is there. */
  public HttpsFiles https() {
    Path own = folder.resolve("https-certificate.pem");
    return Files.exists(own)
        ? new HttpsFiles(own, folder.resolve("https-key.pem"))
        : new HttpsFiles(certificate(), key());
  }

  public Path adminToken() {
    return folder.resolve("admin.token");
  }

  public String rootToken() throws IOException {
    String token = TextFiles.read(adminToken()).strip();
    if (token.isEmpty()) {
      throw new IOException(adminToken() + " is empty; it must hold the root token");
    }
    return token;
  }

  /** Starts a network on which every node of the configuration can be called. */
  public NettyNetwork connect(ClusterConfig config, String self, int loops) {
    Credentials credentials =
        config.tls() ? Credentials.read(authority(), certificate(), key()) : null;
    NettyNetwork network = new NettyNetwork(config.id(), self, loops, credentials);
    config.nodes().forEach(node -> network.locate(node.name(), Address.parse(node.address())));
    network.measureBy(config.distancesFrom(self));
    return network;
  }
}

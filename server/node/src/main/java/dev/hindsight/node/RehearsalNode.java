package dev.hindsight.node;

import dev.hindsight.core.Folders;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.Settings;
import dev.hindsight.node.config.Topology;
import dev.hindsight.node.deploy.Deployment;
import dev.hindsight.node.deploy.Host;
import dev.hindsight.node.rehearsal.RehearsalClients;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A passing cluster of one node inside this process, for a rehearsal. It listens on loopback, has
 * credentials of its own, and shares nothing with the real one but the compiled code.
 */
final class RehearsalNode implements AutoCloseable {
  private static final String NAME = "rehearsal";

  private final Path folder;
  private final ClusterConfig config;
  private final Node node;

  /** Starts one in a folder that is its alone. */
  RehearsalNode(Path folder) throws IOException {
    this.folder = folder;
    Folders.delete(folder);
    Files.createDirectories(folder);
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    try (ServerSocket nodes = new ServerSocket(0, 1, loopback);
        ServerSocket http = new ServerSocket(0, 1, loopback)) {
      config =
          Deployment.create(
              folder,
              Topology.of(RehearsalClients.STORES, 1, 1, 1),
              Settings.DEFAULT,
              List.of(new Host(loopback.getHostAddress(), nodes.getLocalPort(), NAME)),
              http.getLocalPort(),
              _ -> NAME);
    }
    node = new Node(folder.resolve(ClusterConfig.FILE_NAME), NAME, null);
  }

  void start() throws IOException {
    node.start(folder.resolve("data"), 1, Node.Venue.STAGE);
  }

  boolean isReady() {
    return node.awaited().isEmpty();
  }

  RehearsalClients audience() throws IOException {
    Secrets secrets = new Secrets(folder);
    return new RehearsalClients(
        config.gateways().getFirst(), secrets.authority(), secrets.rootToken());
  }

  @Override
  public void close() throws IOException {
    node.stop();
    Folders.delete(folder);
  }
}

package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.Fiber;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A real Fuseki or Virtuoso on loopback, with its files in a folder. */
public record OtherServer(Process process, int port) implements AutoCloseable {
  public String address() {
    return "http://127.0.0.1:" + port + "/";
  }

  /** Its dataset {@code /ds} has the triples of a file, and demands a digest of a password. */
  public static OtherServer fuseki(
      Path folder, Path data, String user, String password, String... options) throws IOException {
    Path jar = Programs.requireTool("fuseki/jena-fuseki-server.jar").toPath();
    Path users =
        Files.writeString(
            Files.createDirectories(folder).resolve("users"), user + ": " + password + "\n");
    int port = TestCluster.freePorts();
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                jar.toString(),
                "org.apache.jena.fuseki.main.cmds.FusekiMainCmd",
                "--localhost",
                "--port=" + port,
                "--passwd=" + users,
                "--auth=digest",
                "--update",
                "--file=" + data));
    command.addAll(List.of(options));
    command.add("/ds");
    return start(folder, command, port, "Start Fuseki");
  }

  /** It ends answers at 1,000 rows. {@link #sql} fills it. */
  public static OtherServer virtuoso(Path folder) throws IOException {
    File program = Programs.require("virtuoso-t");
    int port = TestCluster.freePorts();
    Files.writeString(
        Files.createDirectories(folder).resolve("virtuoso.ini"),
        """
        [Parameters]
        ServerPort=127.0.0.1:%d
        DisableUnixSocket=1
        DirsAllowed=.
        [HTTPServer]
        ServerPort=127.0.0.1:%d
        ServerThreads=4
        [SPARQL]
        ResultSetMaxRows=1000
        """
            .formatted(port + 1, port));
    return start(folder, List.of(program.toString(), "+foreground"), port, "Server online");
  }

  /**
   * An nginx that passes all that is under a path on to an address, and names itself as the server.
   */
  public static OtherServer nginx(Path folder, String path, String behind) throws IOException {
    File program = Programs.require("nginx");
    int port = TestCluster.freePorts();
    Path settings =
        Files.writeString(
            Files.createDirectories(folder).resolve("nginx.conf"),
            """
            daemon off; master_process off; pid nginx.pid; error_log stderr info; events {}
            http {
              access_log off;
              client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
              uwsgi_temp_path .; scgi_temp_path .;
              server { listen 127.0.0.1:%d; location %s { proxy_pass %s; } }
            }
            """
                .formatted(port, path, behind));
    return start(
        folder,
        List.of(
            program.toString(), "-e", "stderr", "-p", folder.toString(), "-c", settings.toString()),
        port,
        "event method");
  }

  /** Runs statements in a Virtuoso. */
  public void sql(String statements) throws IOException, InterruptedException {
    Process client =
        new ProcessBuilder(
                Programs.require("isql-vt").toString(),
                "127.0.0.1:" + (port + 1),
                "dba",
                "dba",
                "exec=" + statements)
            .redirectErrorStream(true)
            .start();
    String said = new String(client.getInputStream().readAllBytes(), UTF_8);
    assertTrue(client.waitFor() == 0 && !said.contains("*** Error"), said);
  }

  private static OtherServer start(Path folder, List<String> command, int port, String ready)
      throws IOException {
    Path log = folder.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    boolean started = false;
    try {
      while (!Files.readString(log).contains(ready)) {
        assertTrue(process.isAlive(), Files.readString(log));
        Fiber.sleepNanos(100_000_000);
      }
      started = true;
      return new OtherServer(process, port);
    } finally {
      if (!started) {
        process.destroyForcibly();
      }
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}

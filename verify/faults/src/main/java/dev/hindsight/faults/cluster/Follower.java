package dev.hindsight.faults.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A {@code backup} or {@code restore} with {@code --follow}, which must run until it is killed. */
public final class Follower implements AutoCloseable {
  private final String command;
  private final Path log;
  private final Process process;
  private final Thread atExit;

  /** Starts it. What it prints goes to a file in the first folder. */
  public Follower(Path logs, String command, URI gateway, Path backup) throws IOException {
    this.command = command;
    log = logs.resolve(command + ".log");
    List<String> arguments = List.of(command, "--follow", "--url=" + gateway, backup.toString());
    process = Programs.start(Map.of(), Programs.own(arguments), log);
    atExit = new Thread(process::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(atExit);
  }

  @Override
  public void close() throws IOException {
    boolean ran = process.isAlive();
    process.destroyForcibly().onExit().join();
    Runtime.getRuntime().removeShutdownHook(atExit);
    if (!ran) {
      throw new IOException(command + " --follow ended: " + Files.readString(log).strip());
    }
  }
}

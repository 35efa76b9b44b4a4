package dev.hindsight.cli.admin;

import dev.hindsight.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Names the cluster that a command acts on. */
final class FolderOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The cluster's folder, from 'cluster up' or 'cluster init'.")
  Path path = Path.of("");

  LocalCluster open() throws IOException {
    return LocalCluster.open(path);
  }
}

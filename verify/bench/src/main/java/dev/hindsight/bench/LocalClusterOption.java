package dev.hindsight.bench;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The folder of a local cluster whose nodes a scenario stops and starts. */
final class LocalClusterOption {
  @Option(
      names = "--dir",
      required = true,
      description = "The cluster's folder, for 'cluster up' after each kill.")
  String folder = "";

  /** Runs {@code cluster VERB} on it, in the program of a command. */
  void run(CommandSpec caller, String verb) {
    if (caller.root().commandLine().execute("cluster", verb, "--dir", folder) != 0) {
      throw new IllegalArgumentException("'cluster " + verb + "' failed in " + folder);
    }
  }
}

package dev.hindsight.bench;

import picocli.CommandLine.Option;

/** The option that keeps queries away from serving copies. */
final class CopiesOption {
  @Option(
      names = "--copies-off",
      description = "Send queries with copies=off, so that the stores answer them.")
  boolean off;
}

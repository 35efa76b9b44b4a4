package dev.hindsight.bench;

import picocli.CommandLine.Command;

/** {@code hindsight bench}: the parent of the benchmark commands. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    description = "Generate workloads, drive them against SPARQL endpoints and check the answers.")
public final class BenchCommand {}

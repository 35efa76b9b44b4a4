package dev.hindsight.bench;

import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Processes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where the server is. */
final class ServerOptions {
  @Option(
      names = "--url",
      split = ",",
      description =
          "Gateways, or any SPARQL endpoints with their paths. Default: the gateways of --status, the variable HINDSIGHT_URL, or http://127.0.0.1:7070.")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--status",
      paramLabel = "FILE",
      description =
          "The output of 'cluster status --json', for a local cluster's gateways and processes.")
  @Nullable Path status;

  @Option(
      names = "--pid",
      split = ",",
      description = "Server processes whose CPU time is measured.")
  List<Long> pids = new ArrayList<>();

  @Option(
      names = "--token",
      defaultValue = "${env:HINDSIGHT_TOKEN}",
      description = "A bearer token. Default: the variable HINDSIGHT_TOKEN.")
  @Nullable String token;

  @Option(
      names = {"--authority", "--ca"},
      defaultValue = "${env:HINDSIGHT_AUTHORITY}",
      paramLabel = "FILE",
      description =
          "The certificate authority to trust, as PEM. Default: the variable HINDSIGHT_AUTHORITY.")
  @Nullable Path caFile;

  private @Nullable Processes processes;

  /** Reads the status once, since it may come through a pipe. */
  Processes processes() throws IOException {
    if (processes == null) {
      processes = new Processes();
      pids.forEach(processes::add);
      if (status != null) {
        processes.addStatus(status);
      }
    }
    return processes;
  }

  List<Endpoint> endpoints() throws IOException {
    List<URI> chosen = urls.isEmpty() ? processes().gateways() : urls;
    List<Endpoint> endpoints = new ArrayList<>();
    String usual = System.getenv().getOrDefault("HINDSIGHT_URL", "http://127.0.0.1:7070");
    for (URI url :
        chosen.isEmpty() && status == null
            ? Stream.of(usual.split(",", -1)).map(String::strip).map(URI::create).toList()
            : chosen) {
      endpoints.add(new Endpoint(url, token, caFile));
    }
    if (endpoints.isEmpty()) {
      throw new IOException(status + " lists no gateway");
    }
    return endpoints;
  }
}

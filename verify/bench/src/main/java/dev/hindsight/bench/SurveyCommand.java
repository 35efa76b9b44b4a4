package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.survey.Survey;
import dev.hindsight.bench.survey.SurveyTarget;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "survey",
    mixinStandardHelpOptions = true,
    description = {
      "Time exports, aggregates, graphs, paths, text filters, long lists, updates and loads, one at a time.",
      "It loads 12 triples for each item and leaves them there, so use a scratch cluster."
    })
final class SurveyCommand implements Callable<Integer> {
  private static final int MIN_ITEMS = 100;

  @Spec @Nullable CommandSpec spec;
  @Mixin ServerOptions server = new ServerOptions();

  @Option(names = "--stores", split = ",", description = "Where the items go. Default: main.")
  List<String> stores = List.of("main");

  @Option(
      names = "--items",
      split = ",",
      paramLabel = "N",
      description = "The sizes. Default: 1000,1000000.")
  List<Integer> sizes = List.of(1000, 1_000_000);

  @Option(
      names = "--each",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Repeat a task for this long at each size. Default: 3s.")
  int seconds = 3;

  @Option(names = "--only", paramLabel = "REGEX", description = "Only the tasks whose names match.")
  Pattern only = Pattern.compile("");

  @Option(
      names = "--peer",
      paramLabel = "URL",
      description = "Another engine's SPARQL endpoint, which gets the same data and takes turns.")
  @Nullable URI peer;

  @Option(
      names = "--peer-data",
      paramLabel = "PATH",
      description = "The peer's Graph Store Protocol. Default: Virtuoso's, /sparql-graph-crud.")
  String peerData = "/sparql-graph-crud";

  @Override
  public Integer call() throws IOException {
    if (sizes.stream().anyMatch(size -> size < MIN_ITEMS)) {
      throw new IllegalArgumentException("--items is at least " + MIN_ITEMS);
    }
    new Survey(
            new SurveyTarget.Gateway(server.endpoints().getFirst(), stores),
            peer == null ? null : new SurveyTarget.Peer(new Endpoint(peer, null, null), peerData),
            Duration.ofSeconds(seconds))
        .run(sizes, only, requireNonNull(spec).commandLine().getOut());
    return 0;
  }
}

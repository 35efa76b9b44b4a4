package dev.hindsight.cli.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.Usage;
import dev.hindsight.rdf.Syntax;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight load}. */
@Command(
    name = "load",
    description = {
      "Bulk load RDF files, plain or compressed. Each store's files load whole or not at all.",
      "With no --store or --graph, a file goes to the store that its name gives: sider.nt.gz to sider.",
      "RDF Patch files (.rdfp) that are not named after a store may change several stores, in one write."
    })
public final class LoadCommand implements Callable<Integer> {
  private static final int RETRIES_WHEN_BUSY = 120;

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Files, folders, or - for input.")
  List<Path> paths = List.of();

  @Option(names = "--store", paramLabel = "S", description = "The store to load into.")
  @Nullable String store;

  @Option(names = "--graph", paramLabel = "IRI", description = "The graph to load into.")
  @Nullable String graph;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "nt, nq, ttl, trig, rdf, jsonld or patch. Default: by file name, and trig for input.")
  @Nullable String format;

  @Option(names = "--base", paramLabel = "IRI", description = "The base of relative IRIs.")
  @Nullable String base;

  @Option(names = "--skip-bad", description = "Skip and list bad N-Triples and N-Quads lines.")
  boolean skipBad;

  @Option(names = "--delete", description = "Remove the files' triples instead.")
  boolean delete;

  @Option(
      names = "--replace",
      description = "The files take the place of all that the store, or the graph, holds.")
  boolean replace;

  @Option(names = "--parallel", paramLabel = "N", description = "Stores at once. Default: 4.")
  int parallel = 4;

  private final Progress progress = new Progress();
  private final AtomicLong sentBytes = new AtomicLong();
  private long totalBytes;

  @Override
  public Integer call() throws IOException {
    Usage.require(parallel >= 1, "--parallel must be at least 1");
    Usage.require(!(replace && delete), "give --replace or --delete, not both");
    Map<Path, List<Path>> contents = new HashMap<>();
    for (Path path : paths) {
      contents.put(path, LoadPlan.expand(path));
    }
    boolean patches = contents.values().stream().flatMap(List::stream).allMatch(this::isPatch);
    List<Path> files =
        (patches ? PatchOrder.of(paths) : paths)
            .stream().flatMap(path -> requireNonNull(contents.get(path)).stream()).toList();
    for (Path file : files) {
      Usage.require(
          format != null || file.equals(Upload.STANDARD_INPUT) || LoadPlan.isRdf(file),
          LoadPlan.foreignProblem(file)
              .map(problem -> file + ": " + problem)
              .orElse("cannot tell the syntax of " + file + " from its name; give --format"));
    }
    Usage.require(
        patches || files.stream().noneMatch(this::isPatch),
        "a patch cannot be loaded along with other kinds of file; load them in turn");

    totalBytes = sizeOf(files);
    long start = Time.nanos();
    try (GatewayClient client = gateway.connect();
        progress) {
      if (store != null || graph != null) {
        load(client, store, files);
      } else {

        List<String> stores =
            client
                .json(client.request("/stores"))
                .path("stores")
                .valueStream()
                .map(each -> each.path("name").asText())
                .toList();
        if (isPatch(files.getFirst())
            && files.stream().allMatch(file -> LoadPlan.storeOf(file, stores).isEmpty())) {
          load(client, null, files);
          return 0;
        }
        Usage.require(!files.contains(Upload.STANDARD_INPUT), "give --store or --graph with -");
        long triples = loadAll(client, LoadPlan.byStore(files, stores));
        say("In all, %,d triples in %.1f s.".formatted(triples, (Time.nanos() - start) / 1e9));
      }
    }
    return 0;
  }

  private boolean isPatch(Path file) {
    return format == null ? LoadPlan.isPatch(file) : Syntax.named(format) == Syntax.PATCH;
  }

  private long loadAll(GatewayClient client, Map<String, List<Path>> plan) {
    Map<String, CompletableFuture<Long>> loads = new LinkedHashMap<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(parallel)) {
      plan.entrySet().stream()
          .sorted(Comparator.comparingLong(entry -> -sizeOf(entry.getValue())))
          .forEach(
              entry ->
                  loads.put(
                      entry.getKey(),
                      CompletableFuture.supplyAsync(
                          () -> load(client, entry.getKey(), entry.getValue()), threads)));
    }
    List<String> failed =
        loads.keySet().stream()
            .filter(name -> requireNonNull(loads.get(name)).isCompletedExceptionally())
            .map(
                name ->
                    name + ": " + Usage.describe(requireNonNull(loads.get(name)).exceptionNow()))
            .toList();
    if (!failed.isEmpty()) {
      throw Usage.error("could not load " + String.join("; nor ", failed));
    }
    return loads.values().stream().mapToLong(CompletableFuture::join).sum();
  }

  private long load(GatewayClient client, @Nullable String into, List<Path> files) {
    JsonNode answer = sendWhenThereIsRoom(client, into, files);
    synchronized (progress) {
      progress.close();
      answer
          .path("rejects")
          .forEach(line -> System.err.println(TextTable.printable(line.asText())));
      Omissions.report(answer);
    }
    long triples = answer.path("triples").asLong();
    if (answer.has("added")) {
      say(
          "The patch deleted %,d quads and added %,d at version %d."
              .formatted(
                  answer.path("deleted").asLong(),
                  answer.path("added").asLong(),
                  answer.path("version").asLong()));
      return triples;
    }
    long skipped = answer.path("skipped").asLong();
    say(
        "%s: %s %,d triples at version %d%s."
            .formatted(
                graph == null ? into : graph,
                delete ? "deleted" : "loaded",
                triples,
                answer.path("version").asLong(),
                skipped == 0 ? "" : ", and skipped %,d bad lines".formatted(skipped)));
    return triples;
  }

  /** A refusal for overload means that nothing was applied, so files can be sent again. */
  private JsonNode sendWhenThereIsRoom(
      GatewayClient client, @Nullable String into, List<Path> files) {
    boolean piped = files.equals(List.of(Upload.STANDARD_INPUT));
    boolean repeatable = files.stream().allMatch(Files::isRegularFile);
    // TriG is a superset of Turtle and N-Triples, but only N-Quads can skip lines.
    String syntax = (format == null && piped) ? (skipBad ? "nq" : "trig") : format;
    for (int attempt = 0; ; attempt++) {
      AtomicLong sent = new AtomicLong();
      Upload upload =
          new Upload(files.stream().map(Upload.Part::of).toList(), bytes -> advance(sent, bytes));
      try {
        return client.json(
            upload.into(
                client.request(
                    "/load",
                    "store",
                    into,
                    "graph",
                    graph,
                    "format",
                    syntax,
                    "base",
                    base,
                    "skip-bad",
                    skipBad ? true : null,
                    "delete",
                    delete ? true : null,
                    "replace",
                    replace ? true : null)));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      } catch (HindsightException refusal) {
        if (refusal.code() != ErrorCode.OVERLOADED || !repeatable || attempt == RETRIES_WHEN_BUSY) {
          throw refusal;
        }
        sentBytes.addAndGet(-sent.get());
        Fiber.sleepNanos(Duration.ofSeconds(1).toNanos());
      }
    }
  }

  private void advance(AtomicLong sent, long bytes) {
    sent.addAndGet(bytes);
    long all = sentBytes.addAndGet(bytes);
    progress.show(
        () ->
            all > totalBytes
                ? "Sent %,.1f MB".formatted(all / 1e6)
                : "Sent %,.1f of %,.1f MB".formatted(all / 1e6, totalBytes / 1e6));
  }

  private void say(String line) {
    synchronized (progress) {
      progress.close();
      System.out.println(line);
    }
  }

  private static long sizeOf(List<Path> files) {
    return files.stream().mapToLong(file -> file.toFile().length()).sum();
  }
}

package dev.hindsight.bench.driver;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.graph.Part;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/** Generates slices in parallel, straight into bulk loads or into files. */
public final class Loader {
  /** Where a slice goes. */
  @FunctionalInterface
  public interface Destination {
    void receive(Part slice, Endpoint.Body triples) throws IOException;
  }

  private Loader() {}

  /** Each slice becomes one bulk load, or bulk delete, through the gateways in turn. */
  public static Destination gateways(List<Endpoint> gateways, boolean delete) {
    AtomicInteger turn = new AtomicInteger();
    return (slice, triples) ->
        gateways.get(turn.getAndIncrement() % gateways.size()).stream(
            "load?format=nt&store=" + slice.storeName() + (delete ? "&delete=true" : ""),
            "application/n-triples",
            triples);
  }

  /** Each slice becomes the file STORE.nt, so a store must have only one. */
  public static Destination folder(Path folder) throws IOException {
    Files.createDirectories(folder);
    return (slice, triples) -> {
      try (OutputStream out = Files.newOutputStream(folder.resolve(slice.storeName() + ".nt"))) {
        triples.writeTo(out);
      }
    };
  }

  /**
   * Sends the slices and returns the number of triples, counting one in two stores twice. The
   * calling thread tells {@code progress} that number so far, a few times a second.
   */
  public static long send(
      List<? extends Part> slices, Destination to, int threads, LongConsumer progress)
      throws IOException {
    LongAdder sent = new LongAdder();
    // Not closed, which would keep a failure untold until the loads under way had ended.
    ExecutorService pool =
        Executors.newFixedThreadPool(threads, Thread.ofPlatform().daemon().factory());
    List<Future<Part>> tasks = new ArrayList<>();
    for (Part slice : slices) {
      tasks.add(
          pool.submit(
              () -> {
                to.receive(slice, out -> slice.writeTo(out, sent::add));
                return slice;
              }));
    }
    pool.shutdown();
    try {
      boolean finished;
      do {
        finished = pool.awaitTermination(250, TimeUnit.MILLISECONDS);
        for (Future<Part> task : tasks) {
          if (task.isDone()) {
            task.get();
          }
        }
        progress.accept(sent.sum());
      } while (!finished);
    } catch (ExecutionException failed) {
      throw new IOException(requireNonNull(failed.getCause()).getMessage(), failed);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("the load was interrupted", interrupted);
    } finally {
      pool.shutdownNow();
    }
    return sent.sum();
  }
}

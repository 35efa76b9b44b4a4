package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Contents;
import dev.hindsight.faults.history.Change.Graph.Method;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.load.Recorder.Repeat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Replaces, extends, deletes and reads named graphs by the Graph Store Protocol. A graph has one
 * write at a time, and none after one that is in doubt, so each write's effect is known.
 */
final class GraphClient {
  private static final int SMALL_TRIPLES = 60;

  /** Enough to travel as segment files. */
  private static final int LARGE_TRIPLES = 11_000;

  private record Idle(int graph, Contents contents) {}

  private final Gateways gateways;
  private final Recorder recorder;
  private final Queue<Idle> idle = new ConcurrentLinkedQueue<>();
  private final AtomicInteger graphs = new AtomicInteger();
  private volatile int latest;

  GraphClient(Gateways gateways, Recorder recorder) {
    this.gateways = gateways;
    this.recorder = recorder;
  }

  Write write(SplittableRandom random) throws InterruptedException {
    Idle polled = idle.poll();
    Idle graph = polled == null ? new Idle(graphs.getAndIncrement(), Contents.NONE) : polled;
    Change.Graph change = next(graph, random);
    latest = graph.graph();
    Write write = recorder.write(gateways.choose(), change, Repeat.any(random));
    if (write.acknowledgement().isPresent()) {
      idle.add(new Idle(graph.graph(), change.after()));
    } else if (write.firstChance().isEmpty()) {
      idle.add(graph);
    }
    return write;
  }

  /** A PUT keeps half of what it replaces. */
  private static Change.Graph next(Idle graph, SplittableRandom random) {
    Contents old = graph.contents();
    int count = random.nextInt(30) == 0 ? LARGE_TRIPLES : random.nextInt(1, SMALL_TRIPLES);
    int choice = random.nextInt(old.equals(Contents.NONE) ? 1 : 0, 5);
    return switch (choice) {
      case 0 -> new Change.Graph(Method.DELETE, graph.graph(), old, Contents.NONE);
      case 1, 2 ->
          new Change.Graph(
              Method.PUT,
              graph.graph(),
              old,
              new Contents(old.first() + old.count() / 2, count, 1));
      default ->
          new Change.Graph(
              Method.POST,
              graph.graph(),
              old,
              new Contents(old.first(), old.count() + count, old.blanks() + 1));
    };
  }

  /** Mostly of the graph that is being written. */
  Read read(SplittableRandom random) throws InterruptedException {
    int graph = random.nextInt(4) > 0 ? latest : random.nextInt(graphs.get() + 1);
    Shape shape = random.nextBoolean() ? Shape.GRAPH_GET : Shape.GRAPH;
    return recorder.read(gateways.choose(), new View(shape, graph), Mode.DEFAULT);
  }

  List<View> everything(Shape shape) {
    return IntStream.range(0, graphs.get()).mapToObj(n -> new View(shape, n)).toList();
  }
}

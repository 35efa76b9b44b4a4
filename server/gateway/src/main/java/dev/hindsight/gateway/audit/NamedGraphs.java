package dev.hindsight.gateway.audit;

import dev.hindsight.core.Term;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/** The first graphs that a large write touches, as many as its line names. Threads may share it. */
public final class NamedGraphs {
  private final Set<Term> graphs = new CopyOnWriteArraySet<>();

  public void add(Term graph) {
    if (graphs.size() < RequestEvents.MAX_GRAPHS) {
      graphs.add(graph);
    }
  }

  List<Term> list() {
    return List.copyOf(graphs);
  }
}

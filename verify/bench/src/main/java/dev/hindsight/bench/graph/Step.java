package dev.hindsight.bench.graph;

/** A link, followed in one direction. */
public record Step(Link link, boolean forward) {
  public Kind start() {
    return forward ? link.from() : link.to();
  }

  public Kind end() {
    return forward ? link.to() : link.from();
  }

  /** A dense number, unique in the schema. */
  public int id() {
    return link.id() * 2 + (forward ? 0 : 1);
  }
}

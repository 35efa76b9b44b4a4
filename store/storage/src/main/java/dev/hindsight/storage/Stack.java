package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.quads.ShardChange;
import java.util.Arrays;
import java.util.List;

/** The layers whose rows count, oldest first, and a numbering that covers them. Immutable. */
final class Stack {
  static final Stack EMPTY = of(TermNumbering.EMPTY, List.of());

  final TermNumbering terms;
  final Layer[] layers;
  final LayerLink[] links;

  private Stack(TermNumbering terms, Layer[] layers, LayerLink[] links) {
    this.terms = terms;
    this.layers = layers;
    this.links = links;
  }

  static Stack of(TermNumbering terms, List<Layer> layers) {
    return new Stack(
        terms,
        layers.toArray(Layer[]::new),
        layers.stream().map(terms::linkOf).toArray(LayerLink[]::new));
  }

  Stack plus(Layer layer, LayerLink link) {
    Stack taller =
        new Stack(
            terms.plus(layer, link),
            Arrays.copyOf(layers, layers.length + 1),
            Arrays.copyOf(links, links.length + 1));
    taller.layers[layers.length] = layer;
    taller.links[layers.length] = link;
    return taller;
  }

  /** The lowest level that has not been cleared as a whole. */
  int floor() {
    int level = layers.length - 1;
    while (level > 0 && !layers[level].clearsAll()) {
      level--;
    }
    return Math.max(0, level);
  }

  List<Layer> list() {
    return List.of(layers);
  }

  /** What a merge of some levels must know of the rest. */
  Merge.Surroundings around(int from, int to) {
    return new Merge.Surroundings() {
      @Override
      public boolean isCleared(int input, int graph) {
        return clears(from + input + 1, to, links[from + input].id(graph));
      }

      @Override
      public boolean holdsBelow(int input, Layer.Rows row) {
        return Stack.this.holdsBelow(from, from + input, row);
      }

      @Override
      public boolean mayHaveRowsBelow(int input, int graph) {
        return Stack.this.mayHaveRowsBelow(from, links[from + input].id(graph));
      }
    };
  }

  /** What one layer's rows say of a quad. */
  Layer.Mention mention(int level, int subject, int predicate, int object, int graph) {
    LayerLink link = links[level];
    int ownSubject = link.ordinal(subject);
    int ownObject = ownSubject == 0 ? 0 : link.ordinal(object);
    int ownPredicate = ownObject == 0 ? 0 : link.ordinal(predicate);
    return ownPredicate == 0
        ? Layer.Mention.NONE
        : layers[level].mention(ownSubject, ownPredicate, ownObject, link.ordinal(graph));
  }

  boolean clearsAbove(int below) {
    for (int level = below + 1; level < layers.length; level++) {
      if (layers[level].hasClears()) {
        return true;
      }
    }
    return false;
  }

  /** Whether a layer's rows in a graph are not cleared. */
  boolean shows(int level, int graph) {
    return !clears(level + 1, layers.length, graph);
  }

  /** Whether a layer in a range of levels clears a graph. */
  boolean clears(int from, int to, int graph) {
    for (int level = from; level < to; level++) {
      if (layers[level].hasClears() && layers[level].clears(links[level].ordinal(graph))) {
        return true;
      }
    }
    return false;
  }

  /** Whether the layers below one level hold the quad that is the current row of another. */
  boolean holdsBelow(int below, int rowLevel, Layer.Rows row) {
    LayerLink link = links[rowLevel];
    int graph = link.id(row.graph);
    for (int level = below - 1; level >= 0; level--) {
      Layer.Mention mention =
          mention(level, link.id(row.subject), link.id(row.predicate), link.id(row.object), graph);
      if (mention != Layer.Mention.NONE || clears(level, level + 1, graph)) {
        return mention == Layer.Mention.INSERTED;
      }
    }
    return false;
  }

  /** False only if clearing a graph would do nothing to the layers below a level. */
  boolean mayHaveRowsBelow(int below, int graph) {
    byte[] every = ShardChange.EVERY_GRAPH.bytes();
    if (graph == terms.find(every, 0, every.length, new Slice())) {
      return below > 0;
    }
    for (int level = 0; level < below; level++) {
      int ordinal = links[level].ordinal(graph);
      if (ordinal != 0 && layers[level].mayHaveRowsIn(ordinal)) {
        return true;
      }
    }
    return false;
  }
}

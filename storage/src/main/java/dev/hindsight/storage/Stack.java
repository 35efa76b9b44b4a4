package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Layers, oldest first, under one numbering of terms. Immutable. */
final class Stack {
  static final Stack EMPTY = new Stack(new Layer[0], new Link[0]);

  final Layer[] layers;
  final Link[] links;

  private Stack(Layer[] layers, Link[] links) {
    this.layers = layers;
    this.links = links;
  }

  Stack plus(Layer layer, Link link) {
    Stack taller = resized(layers.length + 1);
    taller.layers[layers.length] = layer;
    taller.links[layers.length] = link;
    return taller;
  }

  /** Takes time in proportion to the new layers' terms. */
  Stack plus(List<Layer> more) {
    return plus(more, Map.of());
  }

  /** As above, but quicker for runs of segments with a rehearsal, which is keyed by their first. */
  Stack plus(List<Layer> more, Map<Layer, Rehearsal> rehearsals) {
    Stack stack = this;
    while (stack.layers.length < layers.length + more.size()) {
      List<Layer> rest = more.subList(stack.layers.length - layers.length, more.size());
      List<Link> added = stack.linkNext(rest, rehearsals);
      for (int i = 0; i < added.size(); i++) {
        stack = stack.plus(rest.get(i), added.get(i));
      }
    }
    return stack;
  }

  private List<Link> linkNext(List<Layer> rest, Map<Layer, Rehearsal> rehearsals) {
    Layer first = rest.getFirst();
    Rehearsal rehearsal = rehearsals.get(first);
    List<Segment> run =
        rest.stream()
            .takeWhile(
                layer ->
                    layer instanceof Segment && (layer == first || !rehearsals.containsKey(layer)))
            .map(Segment.class::cast)
            .toList();
    if (rehearsal != null) {
      return rehearsal.links(this, run.subList(0, rehearsal.segmentCount()));
    }
    return run.isEmpty() || layers.length == 0
        ? List.of(Link.of(this, first, first.termCount()))
        : new Rehearsal(this, run).links(this, run);
  }

  /** How many of the lowest layers are the very same, and so number their terms alike. */
  int sharedLevels(List<Layer> other) {
    int same = 0;
    while (same < Math.min(layers.length, other.size()) && layers[same] == other.get(same)) {
      same++;
    }
    return same;
  }

  /** A stack of other layers, which keeps the links of those that it starts with too. */
  Stack rebuilt(List<Layer> wanted) {
    int same = sharedLevels(wanted);
    return resized(same).plus(wanted.subList(same, wanted.size()));
  }

  private Stack resized(int size) {
    return new Stack(Arrays.copyOf(layers, size), Arrays.copyOf(links, size));
  }

  List<Layer> list() {
    return List.of(layers);
  }

  /**
   * The lowest layer, if it is a segment. Merges keep most rows there, and its ordinals are ids.
   */
  @Nullable Segment largest() {
    return layers.length > 0 && layers[0] instanceof Segment segment ? segment : null;
  }

  int idCount() {
    int top = layers.length - 1;
    return top < 0 ? 0 : links[top].base + layers[top].termCount();
  }

  int find(byte[] array, int offset, int length, Slice scratch) {
    long hash = Term.hash(array, offset, length);
    for (int level = 0; level < layers.length; level++) {
      int ordinal = layers[level].find(hash, array, offset, length, scratch);
      if (ordinal != 0) {
        return links[level].base + ordinal;
      }
    }
    return 0;
  }

  void read(int id, Slice into) {
    int level = 0;
    while (level + 1 < layers.length && id > links[level + 1].base) {
      level++;
    }
    layers[level].read(id - links[level].base, into);
  }

  /** What one layer's rows say of a quad. */
  Layer.Mention mention(int level, int subject, int predicate, int object, int graph) {
    Link link = links[level];
    int ownSubject = link.ordinal(subject);
    int ownObject = ownSubject == 0 ? 0 : link.ordinal(object);
    int ownPredicate = ownObject == 0 ? 0 : link.ordinal(predicate);
    return ownPredicate == 0
        ? Layer.Mention.NONE
        : layers[level].mention(ownSubject, ownPredicate, ownObject, link.ordinal(graph));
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
    Link link = links[rowLevel];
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
    for (int level = 0; level < below; level++) {
      int ordinal = links[level].ordinal(graph);
      if (ordinal != 0 && layers[level].mayHaveRowsIn(ordinal)) {
        return true;
      }
    }
    return false;
  }
}

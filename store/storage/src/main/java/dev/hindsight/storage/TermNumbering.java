package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each term of some layers one id: its ordinal in the first layer that has it, plus the
 * number of terms in the layers before that. The order is not that of the layers' rows, and a layer
 * may be here before its rows count. Immutable. Its segments and links last for as long as someone
 * holds them.
 */
final class TermNumbering {
  static final TermNumbering EMPTY = new TermNumbering(new Layer[0], new LayerLink[0]);

  private final Layer[] layers;
  private final LayerLink[] links;

  private TermNumbering(Layer[] layers, LayerLink[] links) {
    this.layers = layers;
    this.links = links;
  }

  TermNumbering plus(Layer layer, LayerLink link) {
    TermNumbering longer = resized(layers.length + 1);
    longer.layers[layers.length] = layer;
    longer.links[layers.length] = link;
    return longer;
  }

  /**
   * A numbering of other layers, which keeps the links of those that it starts with too. It takes
   * time in proportion to the terms of the rest. The caller must release it.
   */
  TermNumbering rebuilt(List<Layer> wanted) {
    TermNumbering next = resized(sharedLayers(wanted));
    next.retain();
    try {
      while (next.layers.length < wanted.size()) {
        for (LayerLink link : next.linkSome(wanted.subList(next.layers.length, wanted.size()))) {
          Layer layer = wanted.get(next.layers.length);
          layer.retain();
          next = next.plus(layer, link);
        }
      }
      return next;
    } catch (RuntimeException | Error failure) {
      next.release();
      throw failure;
    }
  }

  /**
   * The layers before the first of some sources, and then a segment that was written from those.
   * The caller must release it.
   */
  TermNumbering succeeded(List<? extends Layer> sources, Segment segment, LayerLink.Sources ids) {
    TermNumbering below = resized(sources.stream().mapToInt(list()::indexOf).min().orElseThrow());
    LayerLink link = LayerLink.inherited(below, segment, ids);
    below.retain();
    segment.retain();
    return below.plus(segment, link);
  }

  /** Links the first of some further layers, or the first few. */
  private List<LayerLink> linkSome(List<Layer> rest) {
    List<Segment> run =
        rest.stream().takeWhile(Segment.class::isInstance).map(Segment.class::cast).toList();
    return run.isEmpty() || idCount() == 0
        ? List.of(LayerLink.of(this, rest.getFirst(), rest.getFirst().termCount()))
        : LayerLink.ofRun(this, run);
  }

  void retain() {
    Arrays.stream(layers).forEach(Layer::retain);
    Arrays.stream(links).forEach(LayerLink::retain);
  }

  void release() {
    Arrays.stream(layers).forEach(Layer::release);
    Arrays.stream(links).forEach(LayerLink::release);
  }

  /** How many of the first layers are the very same, and so number their terms alike. */
  int sharedLayers(List<Layer> other) {
    int same = 0;
    while (same < Math.min(layers.length, other.size()) && layers[same] == other.get(same)) {
      same++;
    }
    return same;
  }

  private TermNumbering resized(int size) {
    return new TermNumbering(Arrays.copyOf(layers, size), Arrays.copyOf(links, size));
  }

  List<Layer> list() {
    return List.of(layers);
  }

  LayerLink linkOf(Layer layer) {
    return links[Arrays.asList(layers).indexOf(layer)];
  }

  /** The first layer, if it is a segment. Merges keep most rows there, and its ordinals are ids. */
  @Nullable Segment largest() {
    return layers.length > 0 && layers[0] instanceof Segment segment ? segment : null;
  }

  int idCount() {
    int last = layers.length - 1;
    return last < 0 ? 0 : Math.addExact(links[last].base, layers[last].termCount());
  }

  /** A term's id, or 0. The scratch slice is overwritten. */
  int find(byte[] array, int offset, int length, Slice scratch) {
    return find(0, array, offset, length, scratch);
  }

  /** The id of a term that the layers before one lack, or 0. */
  int find(int firstLayer, byte[] array, int offset, int length, Slice scratch) {
    long hash = firstLayer < layers.length ? Term.hash(array, offset, length) : 0;
    for (int place = firstLayer; place < layers.length; place++) {
      int ordinal = layers[place].find(hash, array, offset, length, scratch);
      if (ordinal != 0) {
        return links[place].base + ordinal;
      }
    }
    return 0;
  }

  void read(int id, Slice into) {
    int place = 0;
    while (place + 1 < layers.length && id > links[place + 1].base) {
      place++;
    }
    layers[place].read(id - links[place].base, into);
  }
}

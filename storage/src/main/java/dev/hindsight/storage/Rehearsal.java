package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The slow part of {@link Link linking} a run of segments, which can be done before they are
 * applied: which of their terms are the same, and which a stack already has. It serves one apply.
 *
 * <p>A term's place is its ordinal in the run's first segment that has it, plus the number of terms
 * in the segments before that one.
 */
public final class Rehearsal {
  /** Compared by identity only: their files may be closed by now. */
  private final List<Layer> seen;

  /** By segment and ordinal. */
  private final int[][] places;

  /** By place, the id in the stack that was seen, or 0. */
  private final int[] known;

  /** Merges the dictionaries. Linking one by one would look each term up in all earlier ones. */
  Rehearsal(Stack below, List<Segment> segments) {
    seen = below.list();
    int[] offsets = offsets(segments);
    places = new int[segments.size()][];
    Arrays.setAll(places, i -> new int[segments.get(i).termCount() + 1]);
    known = new int[offsets[segments.size()] + 1];
    Slice scratch = new Slice();
    int place = 0;
    for (TermUnion union = new TermUnion(segments); union.advance(); ) {
      if (union.isNew) {
        place = offsets[union.segment] + union.ordinal;
        known[place] = below.find(union.term.array(), 0, union.term.length(), scratch);
      }
      places[union.segment][union.ordinal] = place;
    }
  }

  private static int[] offsets(List<Segment> segments) {
    int[] offsets = new int[segments.size() + 1];
    for (int i = 0; i < segments.size(); i++) {
      offsets[i + 1] = Math.addExact(offsets[i], segments.get(i).termCount());
    }
    return offsets;
  }

  int segmentCount() {
    return places.length;
  }

  /** Links the same segments on a stack, which may have changed. It uses this rehearsal up. */
  List<Link> links(Stack below, List<Segment> segments) {
    int same = below.sharedLevels(seen);
    int base = below.idCount();
    int stable = same == below.layers.length ? base : below.links[same].base;
    if ((long) (base - stable) * segments.size() > 4L * known.length) {
      return new Rehearsal(below, segments).links(below, segments);
    }
    Arrays.setAll(known, place -> known[place] <= stable ? known[place] : 0);
    int[] offsets = offsets(segments);
    for (int level = same; level < below.layers.length; level++) {
      notice(below.layers[level], below.links[level], segments, offsets);
    }
    List<Link> links = new ArrayList<>();
    for (int i = 0; i < places.length; i++) {
      int[] ids = places[i];
      for (int ordinal = 1; ordinal < ids.length; ordinal++) {
        int place = ids[ordinal];
        ids[ordinal] = known[place] != 0 ? known[place] : Math.addExact(base, place);
      }
      links.add(Link.ofIds(base + offsets[i], ids));
    }
    return links;
  }

  /** Looks for the terms of a layer that has come since. */
  private void notice(Layer layer, Link link, List<Segment> segments, int[] offsets) {
    Slice term = new Slice();
    Slice scratch = new Slice();
    for (int ordinal = 1; ordinal <= layer.termCount(); ordinal++) {
      layer.read(ordinal, term);
      long hash = term.hash();
      for (int i = 0; i < segments.size(); i++) {
        int found = segments.get(i).find(hash, term.array(), term.offset(), term.length(), scratch);
        if (found != 0) {
          known[offsets[i] + found] = link.id(ordinal);
          break;
        }
      }
    }
  }
}

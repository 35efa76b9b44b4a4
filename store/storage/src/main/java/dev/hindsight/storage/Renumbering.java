package dev.hindsight.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One change to the sealed layers of a {@link ReadableVersions} that changes no version's content.
 * The linking that it needs is done on the caller's thread, while changes go on being applied.
 *
 * <p>A numbering has its segments first and its deltas last, so a flush links little. Any other
 * change may link for minutes, and is made under {@link ReadableVersions#renumbering} so that it
 * does so once.
 */
final class Renumbering implements AutoCloseable {
  private final ReadableVersions timeline;
  private final UnaryOperator<List<Layer>> numbered;
  private final UnaryOperator<List<Layer>> stacked;
  private TermNumbering draft = TermNumbering.EMPTY;

  private Renumbering(
      ReadableVersions timeline,
      UnaryOperator<List<Layer>> numbered,
      UnaryOperator<List<Layer>> stacked) {
    this.timeline = timeline;
    this.numbered = numbered;
    this.stacked = stacked;
  }

  /** Numbers the terms of segments whose rows do not count yet. */
  static Renumbering admitting(ReadableVersions timeline, List<Segment> segments) {
    int place =
        (int) timeline.sealed().terms.list().stream().takeWhile(Segment.class::isInstance).count();
    return new Renumbering(
        timeline, layers -> spliced(layers, place, List.of(), segments), layers -> layers);
  }

  /** Forgets segments that were admitted, and whose rows never will count. */
  static Renumbering dismissing(ReadableVersions timeline, List<Segment> segments) {
    return new Renumbering(
        timeline, layers -> spliced(layers, 0, segments, List.of()), layers -> layers);
  }

  /** Swaps a run of the stack for segments that mean the same, and may include some of it. */
  static Renumbering replacing(
      ReadableVersions timeline, List<? extends Layer> old, List<Segment> fresh) {
    List<? extends Layer> leaving = old.stream().filter(layer -> !fresh.contains(layer)).toList();
    List<Segment> coming = fresh.stream().filter(segment -> !old.contains(segment)).toList();
    return new Renumbering(
        timeline,
        layers -> spliced(layers, firstOf(layers, leaving), leaving, coming),
        layers -> spliced(layers, firstOf(layers, old), old, fresh));
  }

  private static int firstOf(List<Layer> layers, List<? extends Layer> some) {
    return (int) layers.stream().takeWhile(layer -> !some.contains(layer)).count();
  }

  private static List<Layer> spliced(
      List<Layer> layers, int place, List<? extends Layer> leaving, List<Segment> coming) {
    List<Layer> next = new ArrayList<>(layers);
    next.removeAll(leaving);
    next.addAll(place, coming);
    return next;
  }

  /** Takes over a numbering that the new one begins with, unless another change comes first. */
  void beginWith(TermNumbering start) {
    close();
    draft = start;
  }

  /** Does the linking that is needed as things stand, so that publishing has little left. */
  void draft() {
    Generation current = timeline.hold(Long.MAX_VALUE);
    try {
      draft(current.sealed);
    } finally {
      current.release();
    }
  }

  private Stack draft(Stack sealed) {
    List<Layer> wanted = numbered.apply(sealed.terms.list());
    boolean ahead = draft.sharedLayers(wanted) > sealed.terms.sharedLayers(wanted);
    TermNumbering next = (ahead ? draft : sealed.terms).rebuilt(wanted);
    close();
    draft = next;
    return Stack.of(draft, stacked.apply(sealed.list()));
  }

  /** Makes the change, and closes this. */
  void publish() {
    try (Renumbering _ = this) {
      for (boolean done = false; !done; ) {
        Generation current = timeline.hold(Long.MAX_VALUE);
        try {
          done = timeline.swap(current, current.restacked(draft(current.sealed)));
        } finally {
          current.release();
        }
      }
    }
  }

  @Override
  public void close() {
    draft.release();
    draft = TermNumbering.EMPTY;
  }
}

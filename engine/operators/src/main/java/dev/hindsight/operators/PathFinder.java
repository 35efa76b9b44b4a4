package dev.hindsight.operators;

import dev.hindsight.algebra.PathQuery;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * One path search, between two nodes or from one of them to any other.
 *
 * <p>It reads edges a level at a time, from whichever end has fewer. Once the depths of the two
 * ends add up to some length, every edge of every path of up to that length has been read. Those
 * that are too far from an end are dropped, and the paths are listed over the rest.
 */
final class PathFinder {
  /** Stands for an end that may be any node. */
  static final int ANY = -1;

  private static final long UNLIMITED = Long.MAX_VALUE / 4;
  private static final int UNREACHED = Integer.MAX_VALUE;

  /** A level may read this many times the edges that the other end expects for its own. */
  private static final int PATIENCE = 2;

  /** Once a search has followed so many edges, it counts its shorter paths before it goes on. */
  private static final int MANY_EDGES = 50_000;

  /** A graph with too many paths nearly always has too many of up to this length. */
  private static final int LONGEST_COUNTED = 12;

  /** Hears of a node at the far end of some shortest paths. */
  interface Distances {
    boolean accept(int source, int destination, int length);
  }

  private final SearchedEdges edges;
  private final PathQuery query;
  private final BookedInts.Booking memory;
  private final int source;
  private final int destination;
  private final SearchLevels forward;
  private final SearchLevels backward;

  PathFinder(
      SearchedEdges edges,
      PathQuery query,
      int source,
      int destination,
      BookedInts.Booking memory) {
    this.edges = edges;
    this.query = query;
    this.memory = memory;
    this.source = source;
    this.destination = destination;
    List<SearchedEdges.Lists> both = List.of(edges.outgoing, edges.incoming);
    // The search from an end that is open never advances.
    forward =
        new SearchLevels(
            edges,
            query.bothWays() ? both : List.of(edges.outgoing),
            source == ANY ? destination : source,
            memory);
    backward =
        new SearchLevels(
            edges,
            query.bothWays() ? both : List.of(edges.incoming),
            destination == ANY ? source : destination,
            memory);
  }

  /** Tells how far apart the ends are, for each pair that has a path of any length. */
  boolean distances(Distances sink) {
    if (source != ANY && destination != ANY) {
      int length = distance();
      return length == UNREACHED || sink.accept(source, destination, length);
    }
    SearchLevels levels = exploreFromOneEnd();
    for (int at = 1; at < levels.reached.size(); at++) {
      int node = levels.reached.get(at);
      if (!sink.accept(
          source == ANY ? node : source,
          source == ANY ? destination : node,
          levels.distance(node))) {
        return false;
      }
    }
    return true;
  }

  /**
   * The paths that the query asks for. With an open end and a least length, the shortest ones come
   * with the longer ones.
   */
  FoundPaths paths() {
    FoundPaths found = new FoundPaths(edges, memory);
    if (source == ANY || destination == ANY) {
      listFromOneEnd(found);
    } else if (query.kind() == PathQuery.Kind.ALL) {
      listBetween(query.minLength(), query.maxLength(), found);
    } else {
      listShortest(found);
    }
    return found;
  }

  private void listShortest(FoundPaths found) {
    int distance = distance();
    if (distance == UNREACHED) {
      return;
    }
    if (distance >= query.minLength()) {
      BookedInts useful = memory.list();
      addStepsToMeeting(forward, backward, useful);
      addStepsToMeeting(backward, forward, useful);
      PathSteps steps = new PathSteps(edges, query.labels().size(), useful, _ -> 0, memory);
      found.addFrom(source, steps, distance, distance, _ -> true);
      return;
    }
    for (int length = query.minLength();
        length <= query.maxLength() && found.isEmpty() && !isLongerThanAny(length);
        length++) {
      listBetween(length, length, found);
    }
  }

  /** Adds those on the shortest ways from an end to where the two searches have just met. */
  private void addStepsToMeeting(SearchLevels own, SearchLevels other, BookedInts useful) {
    BitSet leadsThere = new BitSet();
    for (int at = own.reached.size() - 1; at >= own.expanded(); at--) {
      if (other.distance(own.reached.get(at)) >= 0) {
        leadsThere.set(own.reached.get(at));
      }
    }
    for (int at = own.expanded() - 1; at >= 0; at--) {
      int node = own.reached.get(at);
      for (SearchedEdges.Lists lists : own.lists) {
        for (int edge = lists.last(node); edge != 0; edge = lists.previous(edge)) {
          int far = lists.far(edge);
          if (leadsThere.get(far) && own.distance(far) == own.distance(node) + 1) {
            leadsThere.set(node);
            useful.add(sign(own, lists) * edge);
          }
          edges.run.spend(1);
        }
      }
    }
  }

  /** Turns the edges of some lists into the steps that a search from one end takes over them. */
  private int sign(SearchLevels levels, SearchedEdges.Lists lists) {
    return (levels == forward) == (lists == edges.outgoing) ? 1 : -1;
  }

  private boolean isLongerThanAny(int length) {
    return (forward.isExhausted() && length >= forward.reached.size())
        || (backward.isExhausted() && length >= backward.reached.size());
  }

  private int distance() {
    while (source != destination && canGoOn(query.maxLength())) {
      SearchLevels moved = advanceEither();
      if (moved.meets(moved == forward ? backward : forward)) {
        return forward.depth() + backward.depth();
      }
    }
    return UNREACHED;
  }

  private boolean canGoOn(int length) {
    return forward.depth() + backward.depth() < length
        && !forward.isExhausted()
        && !backward.isExhausted();
  }

  /** A level that turns out larger than the other end's is given up, so hubs are read last. */
  private SearchLevels advanceEither() {
    for (; ; ) {
      long ahead = forward.cost();
      long behind = backward.cost();
      SearchLevels cheaper = ahead <= behind ? forward : backward;
      if (cheaper.advance(
          Math.max(2L * edges.run.batchRows(), PATIENCE * Math.max(ahead, behind)))) {
        return cheaper;
      }
    }
  }

  private SearchLevels exploreFromOneEnd() {
    SearchLevels levels = source == ANY ? backward : forward;
    while (levels.depth() < query.maxLength() && !levels.isExhausted()) {
      levels.advance(UNLIMITED);
    }
    return levels;
  }

  private void listFromOneEnd(FoundPaths found) {
    SearchLevels levels = exploreFromOneEnd();
    boolean onlyShortest = query.kind() != PathQuery.Kind.ALL && query.minLength() == 1;
    int outward = source == ANY ? -1 : 1;
    PathSteps steps =
        sorted(
            step ->
                !onlyShortest
                    || levels.distance(head(step)) - levels.distance(tail(step)) == outward,
            source == ANY ? levels::distance : _ -> 0,
            memory);
    if (source != ANY) {
      found.addFrom(source, steps, query.minLength(), query.maxLength(), _ -> true);
      return;
    }
    BookedInts sources = steps.tails();
    for (int at = 0; at < sources.size(); at++) {
      found.addFrom(
          sources.get(at),
          steps,
          query.minLength(),
          query.maxLength(),
          node -> node == destination);
    }
  }

  private void listBetween(int minLength, int maxLength, FoundPaths found) {
    if (source == destination) {
      return;
    }
    for (int length = minLength; length < maxLength && length <= LONGEST_COUNTED; length++) {
      readUpTo(length);
      if (forward.followed() + backward.followed() > MANY_EDGES) {
        // This fails if these are too many already, which spares the reading of the rest.
        try (BookedInts.Booking scratch = new BookedInts.Booking(edges.run)) {
          listRead(minLength, length, new FoundPaths(edges, scratch), scratch);
        }
      }
    }
    readUpTo(maxLength);
    listRead(minLength, maxLength, found, memory);
  }

  private void readUpTo(int length) {
    while (canGoOn(length)) {
      advanceEither();
    }
  }

  /** Lists the paths between the two ends, over the edges that have been read. */
  private void listRead(
      int minLength, int maxLength, FoundPaths found, BookedInts.Booking booking) {
    BookedInts before = distancesFrom(source, 1, maxLength, booking);
    BookedInts after = distancesFrom(destination, -1, maxLength, booking);
    PathSteps steps =
        sorted(
            step ->
                before.get(tail(step)) > 0
                    && after.get(head(step)) > 0
                    && before.get(tail(step)) + after.get(head(step)) - 1 <= maxLength,
            node -> after.get(node) - 1,
            booking);
    found.addFrom(source, steps, minLength, maxLength, node -> node == destination);
  }

  /**
   * By node, one more than its distance from an end over the steps that have been read, or 0.
   *
   * @param direction 1 to follow the steps, and -1 to go against them
   */
  private BookedInts distancesFrom(
      int end, int direction, int maxLength, BookedInts.Booking booking) {
    BookedInts depths = booking.list();
    try (BookedInts.Booking scratch = new BookedInts.Booking(edges.run)) {
      BookedInts last = scratch.list();
      BookedInts previous = scratch.list();
      BookedInts targets = scratch.list();
      forEachStep(
          step -> {
            int near = tail(direction * step);
            targets.add(head(direction * step));
            previous.add(last.get(near));
            last.set(near, targets.size());
          });
      BookedInts queue = scratch.list();
      queue.add(end);
      depths.set(end, 1);
      for (int at = 0; at < queue.size() && depths.get(queue.get(at)) <= maxLength; at++) {
        int node = queue.get(at);
        for (int link = last.get(node); link != 0; link = previous.get(link - 1)) {
          if (depths.get(targets.get(link - 1)) == 0) {
            depths.set(targets.get(link - 1), depths.get(node) + 1);
            queue.add(targets.get(link - 1));
          }
          edges.run.spend(1);
        }
      }
    }
    return depths;
  }

  private PathSteps sorted(
      IntPredicate isUseful, IntUnaryOperator remaining, BookedInts.Booking booking) {
    BookedInts useful = booking.list();
    forEachStep(
        step -> {
          if (isUseful.test(step)) {
            useful.add(step);
          }
        });
    return new PathSteps(edges, query.labels().size(), useful, remaining, booking);
  }

  /** Those that have been read, but none that enters the source or leaves the destination. */
  private void forEachStep(IntConsumer action) {
    for (SearchLevels levels : List.of(forward, backward)) {
      for (SearchedEdges.Lists lists : levels.lists) {
        int sign = sign(levels, lists);
        for (int at = 0; at < levels.expanded(); at++) {
          for (int edge = lists.last(levels.reached.get(at));
              edge != 0;
              edge = lists.previous(edge)) {
            int step = sign * edge;
            if (head(step) != source
                && tail(step) != destination
                && (levels == forward || !forward.hasExpanded(tail(step)))) {
              action.accept(step);
            }
            edges.run.spend(1);
          }
        }
      }
    }
  }

  private int tail(int step) {
    return PathSteps.tail(edges, step);
  }

  private int head(int step) {
    return PathSteps.head(edges, step);
  }
}

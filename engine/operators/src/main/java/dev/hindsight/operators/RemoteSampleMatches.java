package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.PLACES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** What scouts find in stores, at the cost of a round. */
final class RemoteSampleMatches extends SampleMatches {
  /** A match, and how many it stands for. */
  private record Drawn(Batch batch, int row, long weight) {}

  private final ShardRun run;
  private final PatternLocations patternLocations;
  private final int member;

  /** The first scout of each list that is asked for. */
  private final int[] firsts;

  private List<List<Drawn>> lists;
  private boolean hasMatches;

  /** With {@code willDraw}, it fetches the matches in the same round as the degrees. */
  RemoteSampleMatches(
      ShardRun run,
      PatternLocations patternLocations,
      int member,
      MatchOperator pattern,
      int[][] keys,
      int scouts,
      boolean willDraw) {
    super(pattern, keys, scouts);
    this.run = run;
    this.patternLocations = patternLocations;
    this.member = member;
    firsts =
        IntStream.iterate(0, first -> first < scouts, this::endOfEqualKeys)
            .filter(first -> isUnderWay(keys, first))
            .toArray();
    lists = ask(willDraw);
    for (int list = 0; list < firsts.length; list++) {
      long degree = lists.get(list).stream().mapToLong(Drawn::weight).sum();
      Arrays.fill(degrees, firsts[list], endOfEqualKeys(firsts[list]), degree);
    }
  }

  @Override
  void draw(int[][] values) {
    if (!hasMatches) {
      lists = ask(true);
    }
    for (int list = 0; list < firsts.length; list++) {
      int first = firsts[list];
      int end = endOfEqualKeys(first);
      int scout = first;
      long passed = 0;
      for (Drawn match : lists.get(list)) {
        passed += match.weight;
        for (; scout < end && placeInList(scout, first, end) < passed; scout++) {
          for (int place = 0; place < PLACES; place++) {
            if (values[place] != null) {
              values[place][scout] = match.batch.value(pattern.slot(place), match.row);
            }
          }
        }
      }
    }
  }

  private List<List<Drawn>> ask(boolean forMatches) {
    hasMatches = forMatches;
    List<List<Drawn>> found = new ArrayList<>();
    int[][] columns = new int[patternLocations.slots()][];
    for (int place = 0; place < PLACES; place++) {
      if (keys[place] != null) {
        columns[pattern.slot(place)] = keys[place];
      }
    }
    int[] given = IntStream.range(0, columns.length).filter(it -> columns[it] != null).toArray();
    Arrays.stream(firsts).forEach(_ -> found.add(new ArrayList<>()));
    if (firsts.length > 0) {
      Batch rows = new Batch(columns, degrees.length).select(firsts, firsts.length);
      patternLocations
          .sampler(member, given, forMatches ? Math.ceilDiv(degrees.length, firsts.length) : 0)
          .run(
              run,
              rows.numbered(patternLocations.originSlot()),
              batch -> {
                for (int row = 0; row < batch.size(); row++) {
                  long weight =
                      Long.parseLong(
                          run.term(batch.value(patternLocations.weightSlot(), row)).text());
                  found
                      .get(batch.value(patternLocations.originSlot(), row) - 1)
                      .add(new Drawn(batch, row, weight));
                }
                return true;
              });
    }
    return found;
  }

  /** Whether a scout has a value in each of some columns that it has any for. */
  private static boolean isUnderWay(int[][] columns, int scout) {
    for (int[] column : columns) {
      if (column != null && column[scout] == LOST) {
        return false;
      }
    }
    return true;
  }
}

package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cold starts that have led to a catalog. Each began an era.
 *
 * @param eras oldest first: the first, every forced one, and the last few hundred of the others
 */
public record Timeline(Ancestry ancestry, List<Era> eras) {
  public static final Timeline NONE = new Timeline(Ancestry.FIRST, List.of());
  private static final int REMEMBERED = 256;

  /**
   * The time from one cold start to the next.
   *
   * @param after the last version that it took over
   * @param first its own first version. Any between the two are of a branch that was left behind
   * @param shards how many there were. That branch may have given the next ids to others
   */
  public record Era(long number, long after, long first, int shards) {
    public boolean isForced() {
      return first > after + 1;
    }
  }

  public long name() {
    return ancestry.name();
  }

  /** The present era's number, or 0 before the first. */
  public long era() {
    return eras.isEmpty() ? 0 : eras.getLast().number;
  }

  /** See {@link FirstEra}. Only a cluster's first era takes no version. */
  public long firstEra() {
    return !eras.isEmpty() && eras.getFirst().first == eras.getFirst().after
        ? eras.getFirst().number
        : FirstEra.UNKNOWN;
  }

  /** With one more era, by the rules of a cluster's level. */
  public Timeline then(Ancestry next, Era era, int level) {
    int forgotten = eras.size() - REMEMBERED;
    Stream<Era> kept =
        IntStream.range(0, eras.size())
            .filter(
                i -> i > forgotten || (i == 0 && level >= FirstEra.LEVEL) || eras.get(i).isForced())
            .mapToObj(eras::get);
    return new Timeline(next, Stream.concat(kept, Stream.of(era)).toList());
  }

  /** Whether it leads through a version of an era. Any of the present era counts. */
  public boolean includes(long era, long version) {
    long end = Long.MAX_VALUE;
    for (Era each : eras.reversed()) {
      if (each.number == era) {
        return version <= end;
      }
      end = each.after;
    }
    return false;
  }

  /** Whether a forced start skipped this version, so that only another branch can have used it. */
  public boolean skipped(long version) {
    return eras.stream().anyMatch(era -> version > era.after && version < era.first);
  }

  /** Whether a shard was made after a forced start that is later than a commit. */
  public boolean isTooNewFor(int shard, long commit) {
    return eras.stream()
        .anyMatch(era -> era.isForced() && commit < era.first() && shard >= era.shards());
  }

  public Encoder encode(Encoder out) {
    return ancestry
        .encode(out)
        .list(
            eras,
            (_, era) ->
                out.number(era.number).number(era.after).number(era.first).number(era.shards));
  }

  public static Timeline decode(Decoder in) {
    return new Timeline(
        Ancestry.decode(in),
        in.list(_ -> new Era(in.number(), in.number(), in.number(), in.natural())));
  }
}

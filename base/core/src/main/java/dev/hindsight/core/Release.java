package dev.hindsight.core;

import java.util.Objects;

/**
 * A build of the program, and the cluster levels at which it can run.
 *
 * <p>A level is a set of file formats, messages and ledger rules. A cluster has one, which only
 * rises. Nothing of a higher level is written, sent or applied, so releases can be mixed.
 */
public record Release(String name, int lowestLevel, int highestLevel) {
  public static final int FIRST_LEVEL = 1;

  /** The level that release 0.5.0 adds. */
  public static final int SECOND_LEVEL = 2;

  /** The level that release 0.6.0 adds. */
  public static final int THIRD_LEVEL = 3;

  private static final int LATEST_LEVEL = 3;

  public static final Release OWN =
      new Release(
          Objects.toString(Release.class.getPackage().getImplementationVersion(), "unreleased"),
          FIRST_LEVEL,
          LATEST_LEVEL);

  /** Fails as {@code TOO_NEW} if a later release wrote something. Check its checksum first. */
  public static void requireKnownFormat(Object what, long format, int latest) {
    if (format > latest) {
      throw new HindsightException(
          ErrorCode.TOO_NEW,
          "%s has format %d, but this program reads formats up to %d: use a newer Hindsight"
              .formatted(what, format, latest));
    }
  }

  /** Fails as {@code TOO_NEW} if the cluster has left this release behind. */
  public void requireKnownLevel(String who, int level) {
    if (level > highestLevel) {
      throw refusal(who, level);
    }
  }

  /** Why one who runs this release has no place in a cluster of that level. */
  public HindsightException refusal(String who, int level) {
    boolean tooNew = level > highestLevel;
    return new HindsightException(
        tooNew ? ErrorCode.TOO_NEW : ErrorCode.UNSUPPORTED,
        "%s is refused: the cluster is at level %d, and release %s has %s; %s"
            .formatted(
                who,
                level,
                name,
                levels(),
                tooNew
                    ? "use a newer Hindsight"
                    : "run 'cluster upgrade --finish' under an earlier release first"));
  }

  /** In words. */
  public String levels() {
    return lowestLevel == highestLevel
        ? "level " + lowestLevel
        : "levels " + lowestLevel + " to " + highestLevel;
  }

  public boolean sharesLevelWith(Release other) {
    return lowestLevel <= other.highestLevel && other.lowestLevel <= highestLevel;
  }

  /** Every release reads this: never change it. */
  public Encoder encode(Encoder out) {
    return out.string(name).number(lowestLevel).number(highestLevel);
  }

  public static Release decode(Decoder in) {
    return new Release(in.string(), in.natural(), in.natural());
  }
}

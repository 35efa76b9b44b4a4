package dev.hindsight.core;

import java.util.Objects;

/**
 * A build of the program, and the cluster levels at which it can run beside other releases.
 *
 * <p>A level is a set of file formats, messages and ledger rules. A cluster has one, which only
 * rises. Nothing of a higher level is written, sent or applied, so releases can be mixed.
 *
 * <p>A cluster below {@code lowestLevel} still opens, but only if all its nodes run this release.
 * It keeps that level's files and ledger rules, and uses the messages of {@code lowestLevel}.
 */
public record Release(String name, int lowestLevel, int highestLevel) {
  public static final int FIRST_LEVEL = 1;

  /** The level that release 0.5.0 adds. */
  public static final int SECOND_LEVEL = 2;

  /** The level that release 0.6.0 adds. */
  public static final int THIRD_LEVEL = 3;

  /** The level that release 0.7.0 adds. */
  public static final int FOURTH_LEVEL = 4;

  private static final int LATEST_LEVEL = 4;

  public static final Release OWN =
      new Release(
          Objects.toString(Release.class.getPackage().getImplementationVersion(), "unreleased"),
          SECOND_LEVEL,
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

  /** Why one who runs this release has no place in a cluster of a later level. */
  public HindsightException refusal(String who, int level) {
    return new HindsightException(
        ErrorCode.TOO_NEW,
        "%s is refused: the cluster is at level %d, and release %s has %s; use a newer Hindsight"
            .formatted(who, level, name, levels()));
  }

  /** Its levels in words, for messages. */
  public String levels() {
    return lowestLevel == highestLevel
        ? "level " + lowestLevel
        : "levels " + lowestLevel + " to " + highestLevel;
  }

  public boolean sharesLevelWith(Release other) {
    return lowestLevel <= other.highestLevel && other.lowestLevel <= highestLevel;
  }

  /** Whether this release may run beside another in a cluster of that level, or 0 if unknown. */
  public boolean mixesWith(Release other, int level) {
    return sharesLevelWith(other)
        && (level == 0 || level >= lowestLevel || other.highestLevel >= highestLevel);
  }

  /** Every release reads this: never change it. */
  public Encoder encode(Encoder out) {
    return out.string(name).number(lowestLevel).number(highestLevel);
  }

  public static Release decode(Decoder in) {
    return new Release(in.string(), in.natural(), in.natural());
  }
}

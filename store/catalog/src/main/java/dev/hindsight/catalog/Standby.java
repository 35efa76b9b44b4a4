package dev.hindsight.catalog;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster that follows a backup stands in the history of the backup's cluster, its primary.
 * It changes only by a {@link Step}, in the same commit as the data.
 *
 * @param following false once it has been promoted
 * @param era one of the primary's, whose history includes the version
 * @param version the primary's version whose quads it holds, or {@link #NOTHING}
 * @param keysThrough it has the idempotency keys of the primary's writes up to this version
 * @param millis it holds all that the primary had acknowledged at this time of day
 */
public record Standby(boolean following, long era, long version, long keysThrough, long millis) {
  public static final long NOTHING = -1;
  public static final String SETTING = "standby/v1";

  /** From level 3, the cluster's own version at the last step that {@link Step#endsKeys}. */
  static final String KEYS_ENDED = SETTING + "/keys-ended";

  /** The level from which a standby may lose a store, and a promoted cluster may be retired. */
  public static final int LEVEL = 2;

  public static final String REFUSAL =
      "this cluster is a standby, and takes no writes until 'hindsight promote'";

  /** The state of a primary whose standby takes its place. It refuses writes as a standby does. */
  public static final Standby RETIRED = new Standby(true, -1, NOTHING, NOTHING, 0);

  /** The state of one that has handed over its last writes, and answers no more. */
  public static final Standby HANDED_OVER = new Standby(true, -2, NOTHING, NOTHING, 0);

  /**
   * The state of one that has handed over, and may answer for some seconds, in which its standby
   * takes no writes.
   */
  public static final Standby LEASED = new Standby(true, -3, NOTHING, NOTHING, 0);

  public static final String RETIREMENT =
      "this cluster was retired by 'hindsight promote' on its standby, and takes no writes";

  /**
   * Marks a write as the follower's. It commits only in the state that it expects, so at most once,
   * and never after a promotion.
   *
   * @param from null for a cluster that has never been a standby
   */
  public record Step(@Nullable Standby from, Standby to) implements StoreOperation {
    /** Whether it leaves a history that the primary may have lost, and with it all keys. */
    public boolean endsKeys() {
      return from != null
          && from.version != to.version
          && to.keysThrough == NOTHING
          && !to.isRetired();
    }

    /** It is of no store, and the first is never dropped. */
    @Override
    public int store() {
      return 0;
    }
  }

  /** Null for a cluster that has never been one. */
  public static @Nullable Standby of(Catalog catalog) {
    return parse(catalog.settings().getOrDefault(SETTING, ""));
  }

  /** The last version at which a cluster gave up all its idempotency keys, or 0. */
  public static long keysEnded(Catalog catalog) {
    return Long.parseLong(catalog.settings().getOrDefault(KEYS_ENDED, "0"));
  }

  public static boolean isFollowing(Catalog catalog) {
    return objection(catalog, null) != null;
  }

  /** Why a change of the data, with this step or none, is refused; or null. */
  public static @Nullable String objection(Catalog catalog, @Nullable Step step) {
    Standby now = of(catalog);
    if (step == null) {
      return now == null || !now.following ? null : now.isRetired() ? RETIREMENT : REFUSAL;
    }
    if (now != null && !now.following && !(step.to.equals(RETIRED) && catalog.level() >= LEVEL)) {
      return "this cluster has been promoted, and follows no backup any more";
    }
    return Objects.equals(now, step.from) ? null : "the standby is not where this step begins";
  }

  /** Whether another cluster takes its place, so that its newest version may be out of date. */
  public boolean isRetired() {
    return following && era < 0;
  }

  /**
   * Whether another cluster takes the place of the one with this catalog. Every query asks, so
   * nothing is parsed.
   */
  public static boolean isRetired(Catalog catalog) {
    return catalog.settings().getOrDefault(SETTING, "").startsWith("following -");
  }

  /** Whether balancers must pass a cluster over. */
  public static boolean hasHandedOver(Catalog catalog) {
    return isRetired(catalog) && !RETIRED.equals(of(catalog));
  }

  /** Whether it has given up data that it held, and waits to be given a whole version. */
  public boolean awaitsRefill() {
    return following && version == NOTHING && era > 0;
  }

  /**
   * Whether a cluster has given up its data, and waits for a whole version. Every query asks, so
   * this is quick for one that does not.
   */
  public static boolean awaitsRefill(Catalog catalog) {
    String text = catalog.settings().getOrDefault(SETTING, "");
    return text.contains(" " + NOTHING + " ") && requireNonNull(parse(text)).awaitsRefill();
  }

  /** The state after it has given up data. It differs from this one, so no earlier step commits. */
  public Standby emptied() {
    return new Standby(true, era, NOTHING, NOTHING, millis + 1);
  }

  /** The stored form, which is empty for null. */
  public static String text(@Nullable Standby state) {
    return state == null
        ? ""
        : (state.following ? "following " : "promoted ")
            + state.era
            + " "
            + state.version
            + " "
            + state.keysThrough
            + " "
            + state.millis;
  }

  /** Reads what {@link #text} gives. */
  public static @Nullable Standby parse(String text) {
    if (text.isEmpty()) {
      return null;
    }
    if (!text.matches("(following|promoted)( -?\\d{1,18}){4}")) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "'%.100s' is not a standby's state".formatted(text));
    }
    long[] numbers = Stream.of(text.split(" ")).skip(1).mapToLong(Long::parseLong).toArray();
    return new Standby(
        text.startsWith("following"), numbers[0], numbers[1], numbers[2], numbers[3]);
  }
}

package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the date of an idempotency key is written. A client's key has one if it is a UUID of
 * version 7.
 *
 * <p>A gateway sends the date as the key's last {@linkplain Command.Commit#ALIAS alias}, which a
 * ledger below level 3 merely fails to find. From that level, the date replaces the second half of
 * the key's hash. So it goes wherever a {@link KeyTable} does: into snapshots, backups, the change
 * stream and a salvage.
 *
 * <p>A table that lacks some dated keys has a <i>horizon</i> in their place: a key whose first half
 * is 0, and whose date is the latest of theirs.
 */
public final class KeyDates {
  /** The date of an undated key. All others are in milliseconds since 1970. */
  public static final long NONE = -1;

  /** The ledger sends its refusals with no mark but their words. These begin two of them. */
  public static final String TOO_OLD = "this Idempotency-Key is too old to tell ";

  public static final String TOO_EARLY = "this Idempotency-Key is dated in the future, ";

  private static final int DATE_BITS = 42;

  /** In the year 2109. Later dates count as this one. */
  private static final long LAST_DATE = (1L << DATE_BITS) - 1;

  /** The bits above the date. */
  private static final long MARK = 0x2DA7EDL << DATE_BITS;

  private static final String IN_TEXT = Command.Commit.ALIAS + "@";
  private static final String LATE_IN_TEXT = Command.Commit.ALIAS + "~";
  private static final Pattern UUID_7 =
      Pattern.compile(
          "\"?(\\p{XDigit}{8})-(\\p{XDigit}{4})-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}\"?");

  /** In quotes, braces or brackets, as a URN, and with or without its hyphens. */
  private static final Pattern ANY_SPELLING =
      Pattern.compile(
          "(?i)[\"']?[{(<]?(?:(?:urn:)?uuid:)?(?<high>\\p{XDigit}{8})(?<hyphen>-?)(?<low>\\p{XDigit}{4})\\k<hyphen>"
              + "(7\\p{XDigit}{3})\\k<hyphen>([89ab]\\p{XDigit}{3})\\k<hyphen>(\\p{XDigit}{12})[})>]?[\"']?");

  /** The start of 2026, before any release that takes a UUID with no hyphens for one. */
  private static final long FIRST_BARE_DATE = 1_767_225_600_000L;

  private static final long YEAR_MILLIS = Duration.ofDays(366).toMillis();

  private KeyDates() {}

  /**
   * A UUID of version 7 in its standard spelling, or else the key as it is. One in 64 of all hashes
   * has that version's bits, so 32 bare digits count only if their date is plausible.
   */
  public static String normalized(String key, long nowMillis) {
    Matcher uuid = ANY_SPELLING.matcher(key);
    if (!uuid.matches()) {
      return key;
    }
    long date = Long.parseLong(uuid.group("high") + uuid.group("low"), 16);
    // A clock that has been reset must not take a key for undated that another took for dated.
    long latest = Math.max(nowMillis, FIRST_BARE_DATE + YEAR_MILLIS) + YEAR_MILLIS;
    if (uuid.group("hyphen").isEmpty() && (date < FIRST_BARE_DATE || date > latest)) {
      return key;
    }
    return String.join(
            "-", uuid.group("high"), uuid.group("low"), uuid.group(4), uuid.group(5), uuid.group(6))
        .toLowerCase(Locale.ROOT);
  }

  /** The date of a key that has hyphens and at most quotes, as all releases read it. */
  public static long ofClientKey(String key) {
    Matcher uuid = UUID_7.matcher(key);
    return uuid.matches()
        ? Math.min(LAST_DATE, Long.parseLong(uuid.group(1) + uuid.group(2), 16))
        : NONE;
  }

  /** Adds a date, if there is one, to a commit's key that has a fingerprint. */
  public static String withDate(String key, long date) {
    return with(IN_TEXT, key, date);
  }

  /**
   * Adds a date that counts only from level 4, for a spelling that earlier gateways take for
   * undated. The ledger decides, since the level may rise while a write is under way.
   */
  public static String withLateDate(String key, long date) {
    return with(LATE_IN_TEXT, key, date);
  }

  private static String with(String mark, String key, long date) {
    int end = key.indexOf(' ');
    return date == NONE ? key : key.substring(0, end) + mark + date + key.substring(end);
  }

  /** The date of a commit's key, at a level from 3 on. */
  public static long ofCommitKey(String key, int level) {
    long date = after(IN_TEXT, key);
    return date == NONE && level >= Release.FOURTH_LEVEL ? after(LATE_IN_TEXT, key) : date;
  }

  private static long after(String mark, String key) {
    int end = key.indexOf(' ');
    int at = key.lastIndexOf(mark, end);
    return at < 0 ? NONE : Long.parseLong(key, at + mark.length(), end, 10);
  }

  /** The second half of a key's hash from level 3. That of an undated key never reads as a date. */
  public static long secondHalf(long hashed, long date) {
    if (date != NONE) {
      return MARK | date;
    }
    return ofSecondHalf(hashed) == NONE ? hashed : ~hashed;
  }

  public static long ofSecondHalf(long half) {
    return (half & ~LAST_DATE) == MARK ? half & LAST_DATE : NONE;
  }

  /** The date of the key at some place in a {@link KeyTable}, bare or not. */
  public static long at(byte[] keys, int start) {
    return ofSecondHalf(new Decoder(keys, start + Long.BYTES, Long.BYTES).fixed());
  }

  /** The latest date of the horizons among some bare keys. */
  public static long horizonOf(byte[] bare) {
    long horizon = NONE;
    for (int start = 0; start < bare.length; start += KeyTable.BARE_KEY_BYTES) {
      if (new Decoder(bare, start, Long.BYTES).fixed() == 0) {
        horizon = Math.max(horizon, at(bare, start));
      }
    }
    return horizon;
  }

  /** A horizon as a bare key, or no bytes for {@link #NONE}. */
  public static byte[] horizon(long date, long version) {
    return date == NONE
        ? new byte[0]
        : new Encoder().fixed(0).fixed(MARK | date).fixed(version).fixed(0).toBytes();
  }
}

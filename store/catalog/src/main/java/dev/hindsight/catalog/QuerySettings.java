package dev.hindsight.catalog;

/**
 * The settings that hold named queries, one for each name, from level 3. A value's first line
 * differs for each time that a query is stored, and the query's text follows.
 */
public final class QuerySettings {
  public static final String PREFIX = "named-query/v1/";

  /** How many there may be. The ledger has this much more room from level 3. */
  public static final int MOST = 4096;

  private QuerySettings() {}

  /** The first line of a named query's value, which stands for all of it; any other value whole. */
  public static String brief(String key, String value) {
    return key.startsWith(PREFIX) ? value.substring(0, value.indexOf('\n') + 1) : value;
  }
}

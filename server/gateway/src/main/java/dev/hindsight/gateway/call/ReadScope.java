package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.http.Parameters;
import org.jspecify.annotations.Nullable;

/**
 * The part of the data that a request asks about.
 *
 * @param store the only one that it reads, or null for all that its caller may
 */
public record ReadScope(long version, @Nullable String store) {
  public static final long NEWEST = -1;
  static final ReadScope WHOLE = new ReadScope(NEWEST, null);

  /** A blank value is refused, since it comes of a script's unset variable. */
  public static ReadScope of(Parameters parameters, @Nullable String store) {
    String version = parameters.one("version");
    if (version != null && !version.matches("\\d{1,18}")) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "'version' must be a number, as in the header Hindsight-Version");
    }
    return new ReadScope(version == null ? NEWEST : Long.parseLong(version), store);
  }

  /** Their mask. To a limited token, a hidden store and a missing one look alike. */
  public long stores(Rights rights, Layout layout) {
    if (store == null) {
      return rights.read();
    }
    Store only = layout.store(store);
    rights.require(
        only == null ? rights.read() == Rights.ALL : rights.canRead(only.id()),
        "read store " + store);
    if (only == null) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + store);
    }
    return only.mask();
  }
}

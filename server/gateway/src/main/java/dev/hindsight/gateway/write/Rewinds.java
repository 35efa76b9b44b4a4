package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.writer.BulkLoad;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Tells the ledger which writes a restore or a rollback undoes. */
public final class Rewinds {
  /** With a restore, the version of this cluster that it brings back; 0 for another cluster's. */
  public static final AsciiString RESTORES = AsciiString.cached("Hindsight-Restores-Version");

  private Rewinds() {}

  /** Notes that a load takes some stores back to a version. */
  static void note(BulkLoad load, long stores, long version, boolean endsKeys) {
    load.describe(
        (catalog, record) -> {
          if (catalog.level() >= StoreOperation.Rewind.LEVEL) {
            Store.idsIn(stores).forEach(store -> record.rewind(store, version, endsKeys));
          }
        });
  }

  /** The same if a load is a restore: in place of one store, or for null into an empty cluster. */
  static void noteRestore(Call call, BulkLoad load, @Nullable Store replaced) {
    String version = call.exchange().header(RESTORES);
    if (version == null) {
      return;
    }
    if (!version.matches("\\d{1,18}")) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, RESTORES + " must be a number");
    }
    if (replaced == null) {
      call.rights().requireAdmin();
    }
    note(
        load,
        replaced == null ? call.catalog().layout().allStores() : replaced.mask(),
        Long.parseLong(version),
        true);
  }
}

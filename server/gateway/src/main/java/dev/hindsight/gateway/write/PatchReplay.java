package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.VersionSpan;
import dev.hindsight.writer.BulkLoad;
import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a patch from {@code changes --replay-after} brings beside its quads: which writes it makes
 * again, for a later repair to know, and their idempotency keys, which a restore has ended.
 */
public final class PatchReplay implements AutoCloseable {
  /** The header that begins such a patch. Any other patch may have been edited or inverted. */
  public static final String HEADER = "replays";

  private static final Pattern BARE_KEY = Pattern.compile("[A-Za-z0-9+/]{43}=");

  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private final Map<Integer, ByteArrayOutputStream> byStore = new TreeMap<>();
  private final Rights rights;
  private @Nullable VersionSpan replayed;

  PatchReplay(Rights rights) {
    this.rights = rights;
  }

  /** Takes a header of the patch, which is about a store, or none if that is negative. */
  void header(String name, String value, int store) {
    // Whoever may give keys can have anyone's write acknowledged and not applied.
    boolean takesKeys = replayed != null && rights.admin() == Rights.ALL;
    if (name.equals(HEADER)) {
      replayed = VersionSpan.parse(value);
    } else if (takesKeys && store >= 0 && name.equals("key") && BARE_KEY.matcher(value).matches()) {
      memory.add(3 * KeyTable.BARE_KEY_BYTES);
      byStore
          .computeIfAbsent(store, _ -> new ByteArrayOutputStream())
          .writeBytes(Base64.getDecoder().decode(value));
    }
  }

  boolean isPresent() {
    return replayed != null;
  }

  /** Tells the ledger of it along with a load, which is for some stores. */
  void describe(BulkLoad load, long stores) {
    VersionSpan span = replayed;
    load.describe(
        (catalog, record) -> {
          if (span != null && catalog.level() >= StoreOperation.Rewind.LEVEL) {
            Store.idsIn(stores)
                .forEach(store -> record.replay(store, span.after(), span.through()));
          }
        });
  }

  /** Call it once the patch has committed. If it fails, the patch can be loaded again. */
  void returnKeys(Call call) {
    byStore.forEach(
        (store, keys) ->
            ReturningKeys.inParts(keys.toByteArray())
                .forEach(part -> ReturningKeys.remember(call, part, 1L << store)));
  }

  @Override
  public void close() {
    memory.close();
  }
}

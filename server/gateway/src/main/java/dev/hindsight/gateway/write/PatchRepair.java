package dev.hindsight.gateway.write;

import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.catalog.StoreOperation.Repair;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.VersionSpan;
import dev.hindsight.writer.BulkLoad;
import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a patch from {@code changes --replay-after} or {@code --undelete} brings beside its quads:
 * which write it undoes, for a later repair to know, and the idempotency keys of replayed writes,
 * which a restore has ended.
 */
public final class PatchRepair implements AutoCloseable {
  // One of these begins such a patch, and is repeated for each store that it repairs.
  public static final String REPLAYS = "replays";
  public static final String UNDELETES = "undeletes";

  /**
   * Ends it, with its era and its rows' checksum. A later repair works the patch out anew, so it
   * must know if that was edited, or is another cluster's.
   */
  public static final String CHECKSUM = "checksum";

  private static final Pattern ERA_AND_SUM = Pattern.compile("(\\d{1,18}) (\\d{1,18})");
  private static final Pattern BARE_KEY = Pattern.compile("[A-Za-z0-9+/]{43}=");

  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private final Map<Integer, ByteArrayOutputStream> byStore = new TreeMap<>();
  private final Rights rights;
  private final Map<Integer, Purpose> purposes = new TreeMap<>();
  private @Nullable Purpose last;
  private @Nullable Seal seal;

  private record Purpose(boolean replays, VersionSpan writes) {
    /** Null if the ledger cannot note it at that level. */
    Repair.@Nullable Kind kindAt(int level, boolean intact) {
      if (level < Release.THIRD_LEVEL) {
        return replays && level >= StoreOperation.Rewind.LEVEL ? Repair.Kind.REPLAY : null;
      }
      if (replays) {
        return intact ? Repair.Kind.REPLAY : Repair.Kind.AMENDED_REPLAY;
      }
      return intact ? Repair.Kind.UNDELETE : Repair.Kind.AMENDED_UNDELETE;
    }
  }

  private record Seal(long era, long checksum) {}

  PatchRepair(Rights rights) {
    this.rights = rights;
  }

  /** Takes a header of the patch, which is about a store, or none if that is negative. */
  void header(String name, String value, int store) {
    // Whoever may give keys can have anyone's write acknowledged and not applied.
    boolean takesKeys = last != null && last.replays && rights.admin() == Rights.ALL;
    if (name.equals(REPLAYS) || name.equals(UNDELETES)) {
      last = new Purpose(name.equals(REPLAYS), VersionSpan.parse(value));
      if (store >= 0 && rights.canWrite(store)) {
        purposes.put(store, last);
      }
    } else if (name.equals(CHECKSUM)) {
      Matcher numbers = ERA_AND_SUM.matcher(value);
      if (numbers.matches()) {
        seal = new Seal(Long.parseLong(numbers.group(1)), Long.parseLong(numbers.group(2)));
      }
    } else if (takesKeys && store >= 0 && name.equals("key") && BARE_KEY.matcher(value).matches()) {
      memory.add(3 * KeyTable.BARE_KEY_BYTES);
      byStore
          .computeIfAbsent(store, _ -> new ByteArrayOutputStream())
          .writeBytes(Base64.getDecoder().decode(value));
    }
  }

  boolean isPresent() {
    return last != null;
  }

  /** Tells the ledger of it along with the load of rows that have this checksum. */
  void describe(BulkLoad load, long checksum) {
    Seal given = seal;
    boolean intact = given != null && given.checksum == checksum;
    purposes.forEach(
        (store, purpose) -> {
          VersionSpan writes = purpose.writes;
          load.describe(
              (catalog, record) -> {
                Repair.Kind kind = purpose.kindAt(catalog.level(), intact);
                if (kind != null
                    && (given == null
                        || catalog.timeline().includes(given.era, writes.through()))) {
                  record.repair(store, kind, writes.after(), writes.through());
                }
              });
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

package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps an old copy of the ledger from serving without a store that was added since. Its roll call
 * asks only the stores that it knows. So one of those first notes a setting which says that a store
 * is being added: a copy from before it is found out, and a copy that has it asks the new store's
 * nodes too.
 */
public final class NewStores {
  private static final String PREFIX = "adding-store/";

  /** The steps that end with the store in the layout. */
  public interface Addition {
    void run() throws IOException;
  }

  private NewStores() {}

  /** Runs an addition, or refuses to if no store is up. It blocks. */
  public static void add(LedgerClient ledger, LayoutChange.AddStore store, Addition addition)
      throws IOException {
    String name = store.name();
    try {
      note(ledger, name, noteOf(store));
      addition.run();
    } finally {
      // Should this fail, the next addition of that name removes it.
      Fiber.await(ledger.amend(new Change.Setting(PREFIX + name, "")).exceptionally(_ -> 0L));
    }
  }

  /** Refuses as {@link #add} would, before anything is done towards it. */
  public static void requireWitness(LedgerClient ledger, String name) {
    note(ledger, name, "");
  }

  private static void note(LedgerClient ledger, String name, String value) {
    try {
      Fiber.await(ledger.amend(new Change.Setting(PREFIX + name, value)));
    } catch (HindsightException failure) {
      throw failure.code() == ErrorCode.WRITE_OUTCOME_UNKNOWN
          ? new HindsightException(
              ErrorCode.STORE_UNREACHABLE,
              "store %s was not added, since no other store could note it: start a majority of any shard's replicas"
                  .formatted(name),
              failure)
          : failure;
    }
  }

  private static String noteOf(LayoutChange.AddStore store) {
    return store.votersByShard().stream()
        .map(voters -> String.join(",", voters))
        .collect(Collectors.joining(" "));
  }

  /** The stores that a lost part of this catalog's history may have added. */
  public static List<LayoutChange.AddStore> underWay(Catalog catalog) {
    return catalog.settings().entrySet().stream()
        .filter(note -> note.getKey().startsWith(PREFIX))
        .map(
            note ->
                new LayoutChange.AddStore(
                    note.getKey().substring(PREFIX.length()),
                    Stream.of(note.getValue().split(" "))
                        .map(voters -> List.of(voters.split(",")))
                        .toList()))
        .filter(store -> catalog.layout().store(store.name()) == null)
        .toList();
  }
}

package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.StoredQuery;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOBiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a standby's settings equal to its primary's, by comparing them with those that it has. Each
 * change holds only while the standby is in the state that was read.
 *
 * <p>A promotion and a follower of an older backup may both be at work. So each announces its
 * version before its first change, and one that finds a later version changes nothing.
 */
final class StandbySettings {
  /** Two readings of one refresh's time differ by the time that their requests took. */
  private static final long SAME_REFRESH_MILLIS = 1000;

  private final StandbyClient standby;
  private final SettingsReader reader;

  /** The last comparison that changed nothing. What the standby refused then, it still does. */
  private @Nullable Compared beforeData;

  private @Nullable Compared afterData;

  private record Compared(SavedSettings wanted, String digest) {}

  StandbySettings(StandbyClient standby) {
    this.standby = standby;
    reader = new SettingsReader(standby.client());
  }

  /**
   * Gives those that must not be older than its data. It fails until the standby has each store
   * that they name.
   */
  void giveBeforeData(SavedSettings wanted, Head head, Standby state) throws IOException {
    beforeData =
        give(
            wanted,
            head,
            state,
            beforeData,
            (client, present) -> {
              client.announce(head.last());
              client.confine(wanted.noCopy(), present);
              client.addGraphBases(wanted.graphBases(), present);
              giveSources(client, wanted.sources(), present.sources());
              if (!wanted.schema().equals(present.schema())) {
                client.setSchema(wanted.schema());
              }
              giveQueries(client, wanted, present);
            });
  }

  /** Gives the comparison if it has changed nothing, so that it need not be made again. */
  private @Nullable Compared give(
      SavedSettings wanted,
      Head head,
      Standby state,
      @Nullable Compared last,
      IOBiConsumer<SettingsClient, SavedSettings> changes)
      throws IOException {
    SettingsReader.Snapshot now = reader.read();
    Compared compared = new Compared(wanted, now.digest());
    if (compared.equals(last) || now.primaryVersion().isAfter(head.last())) {
      return last;
    }
    SettingsClient client = new SettingsClient(standby.stepping(state, state));
    changes.accept(client, now.settings());
    return reader.read().digest().equals(now.digest()) ? compared : null;
  }

  private static void giveSources(
      SettingsClient client, Map<String, String> wanted, Map<String, String> present)
      throws IOException {
    for (String store : present.keySet()) {
      if (!wanted.containsKey(store)) {
        client.removeSource(store);
      }
    }
    for (Map.Entry<String, String> source : wanted.entrySet()) {
      String former = present.get(source.getKey());
      if (!source.getValue().equals(former)) {
        client.keepSource(source.getKey(), source.getValue(), former != null);
      }
    }
  }

  private static void giveQueries(
      SettingsClient client, SavedSettings wanted, SavedSettings present) throws IOException {
    if (wanted.queries() == null) {
      return;
    }
    Set<String> names =
        wanted.queries().stream().map(StoredQuery::name).collect(Collectors.toSet());
    for (StoredQuery query : present.knownQueries()) {
      if (!names.contains(query.name())) {
        client.remove(query);
      }
    }
    Set<StoredQuery> held = Set.copyOf(present.knownQueries());
    for (StoredQuery query : wanted.queries()) {
      if (!held.contains(query)) {
        client.put(query);
      }
    }
  }

  /**
   * Gives those that must not be newer than its data: how fresh a store is, and that it may be
   * copied again.
   */
  void giveAfterData(SavedSettings wanted, Head head, Standby state) throws IOException {
    afterData =
        give(wanted, head, state, afterData, (client, present) -> relax(client, wanted, present));
  }

  private static void relax(SettingsClient client, SavedSettings wanted, SavedSettings present)
      throws IOException {
    for (Map.Entry<String, SavedSettings.Refresh> last : wanted.refreshes().entrySet()) {
      SavedSettings.Refresh known = present.refreshes().get(last.getKey());
      if (present.sources().containsKey(last.getKey())
          && (known == null || known.millis() < last.getValue().millis() - SAME_REFRESH_MILLIS)) {
        client.noteRefresh(last.getKey(), last.getValue());
      }
    }
    for (String store : present.noCopy()) {
      if (!wanted.noCopy().contains(store)) {
        client.release(store);
      }
    }
  }
}

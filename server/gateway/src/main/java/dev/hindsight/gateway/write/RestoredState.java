package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.PrimaryVersion;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.rdf.TermRules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a cluster notes when it is given another's data, by a restore or as a standby. The settings
 * are named so that they outlive a forced start, as a standby's state does.
 */
public final class RestoredState {
  private static final String KEY_SCOPE = Standby.SETTING + "/key-scope";
  private static final String GRAPH_BASES = Standby.SETTING + "/graph-bases";
  private static final String SETTINGS_VERSION = Standby.SETTING + "/settings-version";

  private RestoredState() {}

  /**
   * Sets the idempotency keys of this cluster's administration apart from any that a backup brings.
   * Tokens and plans do not travel, so a change of them elsewhere has not been made here.
   */
  public static void separateKeys(Call call) {
    String restored = call.exchange().header(Rewinds.RESTORES);
    boolean ownBackup = restored != null && !restored.equals("0");
    if (!ownBackup && keyScope(call.catalog()).isEmpty()) {
      SettingWriter.note(call, KEY_SCOPE, call.catalog().timeline().era() + ":");
    }
  }

  /** What goes before those keys. It is empty in a cluster that has been given none. */
  static String keyScope(Catalog catalog) {
    return catalog.settings().getOrDefault(KEY_SCOPE, "");
  }

  /** Those under which other clusters have named the graphs of paths. */
  public static List<String> graphBases(Catalog catalog) {
    return catalog.settings().getOrDefault(GRAPH_BASES, "").lines().toList();
  }

  /** Adds one, and returns the version. */
  public static long addGraphBase(Call call, String base) {
    String added = TermRules.iri(base).text();
    return SettingWriter.change(
            call,
            GRAPH_BASES,
            base,
            (snapshot, _) ->
                Stream.concat(graphBases(snapshot).stream(), Stream.of(added))
                    .distinct()
                    .collect(Collectors.joining("\n")))
        .version();
  }

  /** Makes a store {@code --no-copy}, and returns the version. */
  public static long confine(Call call, String name) {
    if (Standby.isFollowing(call.catalog()) && !isConfined(call.catalog(), name)) {
      StandbyGate.passSetting(call);
      Store store = call.rights().writableStore(call.catalog().layout(), name);
      SettingWriter.note(call, Confinement.inheritedKey(store.name()), "true");
    }
    return SettingWriter.change(
            call,
            Confinement.NONE.asSetting().key(),
            name,
            (snapshot, _) -> {
              Store store = call.rights().writableStore(snapshot.layout(), name);
              return new Confinement(List.of(store.name())).asOf(snapshot).asSetting().value();
            })
        .version();
  }

  /** Undoes {@link #confine} if it was a standby's follower that asked, and returns the version. */
  public static long release(Call call, String name) {
    String inherited = Confinement.inheritedKey(name);
    long version =
        SettingWriter.change(
                call,
                Confinement.NONE.asSetting().key(),
                name,
                (snapshot, before) -> {
                  List<String> stores = new ArrayList<>(Confinement.NONE.asOf(snapshot).stores());
                  return snapshot.settings().containsKey(inherited) && stores.remove(name)
                      ? new Confinement(stores).asSetting().value()
                      : before;
                })
            .version();
    Catalog after = call.renewCatalog();
    if (after.settings().containsKey(inherited) && !isConfined(after, name)) {
      SettingWriter.note(call, inherited, "");
    }
    return version;
  }

  private static boolean isConfined(Catalog catalog, String store) {
    return Confinement.NONE.asOf(catalog).stores().contains(store);
  }

  /** The latest of its primary's versions whose settings a standby has begun to get. */
  public static PrimaryVersion settingsVersion(Catalog catalog) {
    String text = catalog.settings().get(SETTINGS_VERSION);
    return text == null ? PrimaryVersion.NONE : PrimaryVersion.parse(text);
  }

  /** Raises that, and returns the cluster's own version. */
  public static long raiseSettingsVersion(Call call, String text) {
    PrimaryVersion given = PrimaryVersion.parse(text);
    return SettingWriter.change(
            call,
            SETTINGS_VERSION,
            text,
            (snapshot, before) -> given.isAfter(settingsVersion(snapshot)) ? given.text() : before)
        .version();
  }

  /** Names the schema's graphs, one on each line, and returns the version. */
  public static long setSchema(Call call, String graphs) {
    Change.Setting schema = SchemaGraphs.asSetting(graphs.lines().map(TermRules::iri).toList());
    return SettingWriter.change(call, schema.key(), graphs, (_, _) -> schema.value()).version();
  }
}

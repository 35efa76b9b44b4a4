package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The fields of a catalog in the making, with what a commit does to them, and their bytes. */
final class CatalogDraft {
  int level = Release.FIRST_LEVEL;
  long version;
  Layout layout = Layout.EMPTY;
  Longs lastCommits = Longs.ZEROS;
  GraphHomes homes = GraphHomes.EMPTY;
  Announcements announced = Announcements.NONE;
  long unplaced;
  Summary summary = Summary.EMPTY;
  Statistics statistics = Statistics.EMPTY;
  TreePMap<String, String> settings = TreePMap.empty();
  Timeline timeline = Timeline.NONE;
  Outages outages = Outages.NONE;
  @Nullable String origin;
  StoreTruncations storeTruncations = StoreTruncations.NONE;
  List<Mirror> mirrors = List.of();
  List<List<LegacyGap>> gaps = List.of();

  void decodeShards(Decoder in) {
    version = in.number();
    layout = Layout.decode(in);
    for (Shard shard : layout.shards()) {
      lastCommits = lastCommits.with(shard.id(), in.number());
    }
  }

  /** Becomes the version after a catalog, of which it must be an unchanged draft. */
  void write(CommitRecord record, Catalog before) {
    TreePMap<String, String> earlierSettings = settings;
    version++;
    for (int shard : record.shards()) {
      lastCommits = lastCommits.with(shard, version);
    }
    homes = before.homes().after(record, before.graphsOf(record), layout);
    for (StoreOperation operation : record.operations()) {
      if (operation instanceof StoreOperation.Empty(int store)) {
        storeTruncations = storeTruncations.emptied(store, version);
      } else if (operation instanceof StoreOperation.Tidy(int store)) {
        storeTruncations = storeTruncations.tidied(store).releasing(before.homes(), homes, version);
      } else if (operation instanceof StoreOperation.Forget(int store, List<Term> predicates)) {
        summary = summary.without(store, predicates);
        statistics = statistics.without(store, predicates);
        settings = settings.plus(Catalog.NARROWED + store, Long.toString(version));
      } else if (operation instanceof StoreOperation.Announce more) {
        announced = announced.with(more);
      } else if (operation instanceof StoreOperation.Adopt(int store, long load, _)) {
        announced = announced.without(store, load);
      } else if (operation instanceof Standby.Step step) {
        settings = earlierSettings.plus(Standby.SETTING, Standby.text(step.to()));
        if (step.endsKeys() && level >= Release.THIRD_LEVEL) {
          settings = settings.plus(Standby.KEYS_ENDED, Long.toString(version));
        }
      }
    }
    for (CommitRecord.Effect effect : record.effects()) {
      summary =
          summary.widened(effect.store(), effect.predicate(), effect.subjects(), effect.objects());
      statistics = statistics.after(effect);
    }
    announced =
        announced.within(
            Catalog.MAX_CONTENT_BYTES - Catalog.contentBytes(homes, summary, statistics));
    if (origin == null && record.carried().length > 0) {
      origin = record.id().toString();
    }
  }

  void encode(Encoder out) {
    layout.encode(out.number(level).number(version));
    layout.shards().forEach(shard -> out.number(lastCommits.get(shard.id())));
    homes.encode(out);
    out.list(
        settings.entrySet(),
        (_, setting) -> out.string(setting.getKey()).string(setting.getValue()));
    summary.encode(out);
    statistics.encode(out);
    timeline.encode(out).number(outages.waived()).number(outages.fenced());
    storeTruncations
        .encode(out.string(origin == null ? "" : origin))
        .list(mirrors, (_, mirror) -> mirror.encode(out));
    out.list(gaps, (_, ofShard) -> out.list(ofShard, (_, gap) -> gap.encode(out)));
    if (level >= Release.SECOND_LEVEL) {
      announced.encode(out);
    }
  }

  static CatalogDraft decode(Decoder in) {
    CatalogDraft draft = new CatalogDraft();
    draft.level = in.natural();
    Release.OWN.requireKnownLevel("this node", draft.level);
    draft.decodeShards(in);
    draft.homes = GraphHomes.decode(in, draft.layout.stores().size());
    draft.settings = mapOf(in.list(_ -> new Change.Setting(in.string(), in.string())));
    draft.summary = Summary.decode(in);
    draft.statistics = Statistics.decode(in);
    draft.timeline = Timeline.decode(in);
    draft.outages = new Outages(in.number(), in.number());
    String first = in.string();
    draft.origin = first.isEmpty() ? null : first;
    draft.storeTruncations = StoreTruncations.decode(in);
    draft.mirrors = in.list(Mirror::decode);
    draft.gaps = in.list(_ -> in.list(LegacyGap::decode));
    if (draft.level >= Release.SECOND_LEVEL) {
      draft.announced = Announcements.decode(in);
    }
    return draft;
  }

  static TreePMap<String, String> mapOf(List<Change.Setting> settings) {
    TreePMap<String, String> map = TreePMap.empty();
    for (Change.Setting setting : settings) {
      map = map.plus(setting.key(), setting.value());
    }
    return map;
  }
}

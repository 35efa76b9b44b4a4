package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import java.util.List;

/** What leads from one version of the catalog to the next. */
public sealed interface Change
    permits CommitRecord,
        LayoutChange,
        Change.Setting,
        Change.GuardedSetting,
        Change.RaiseLevel,
        Change.NoteMirror {
  /** Sets a cluster-wide setting. The empty string removes it. */
  record Setting(String key, String value) implements Change {
    /** The same unless some settings have changed, if the cluster's level allows for that. */
    public Change onlyIf(List<ReadSet.Setting> expected, Catalog catalog) {
      return catalog.level() >= Release.SECOND_LEVEL ? new GuardedSetting(expected, this) : this;
    }
  }

  /** Is refused unless some settings still have the values that were read. */
  record GuardedSetting(List<ReadSet.Setting> expected, Setting setting) implements Change {
    /** The ledger sends this refusal with no mark but its words. */
    public static final String OUTDATED = "a token or setting has changed meanwhile; try again";
  }

  /** Takes the cluster to a level, unless it is past that. */
  record RaiseLevel(int level) implements Change {}

  /** Notes that a mirror is wanted, or no longer. Its replicas are part of the layout. */
  record NoteMirror(Mirror mirror, boolean wanted) implements Change {}

  /** The tags are stored: never reuse one. */
  static void encode(Encoder out, Change change) {
    switch (change) {
      case CommitRecord record -> record.encode(out.number(20).bytes(record.carried()));
      case Setting(String key, String value) -> out.number(1).string(key).string(value);
      case GuardedSetting(List<ReadSet.Setting> expected, Setting(String key, String value)) ->
          out.number(50).list(expected, (_, read) -> read.encode(out)).string(key).string(value);
      case RaiseLevel(int level) -> out.number(40).number(level);
      case NoteMirror(Mirror mirror, boolean wanted) -> mirror.encode(out.number(41)).bool(wanted);
      case LayoutChange.AddStore(String name, List<List<String>> voters) ->
          out.number(2).string(name).list(voters, (_, nodes) -> out.list(nodes, Encoder::string));
      case LayoutChange.AddVoter(int shard, String node) ->
          out.number(3).signed(shard).string(node);
      case LayoutChange.AddFollower(int shard, String node) ->
          out.number(4).signed(shard).string(node);
      case LayoutChange.DropNode(int shard, String node) ->
          out.number(5).signed(shard).string(node);
      case LayoutChange.AddMirror(String store, String host) ->
          out.number(6).string(store).string(host);
      case LayoutChange.AddMirrorReplica(int shard, String node, int hostStore) ->
          out.number(31).signed(shard).string(node).number(hostStore);
      case LayoutChange.DropMirror(String store, String host) ->
          out.number(7).string(store).string(host);
      case LayoutChange.Guarded(long epoch, LayoutChange step, Moves moves) ->
          encode(moves.encode(out.number(42).number(epoch)), step);
      case LayoutChange.DropStore(String name) -> out.number(30).string(name);
      case LayoutChange.SplitShard(int shard) -> out.number(8).signed(shard);
      case LayoutChange.SetAddress(String node, String address) ->
          out.number(9).string(node).string(address);
    }
  }

  static Change decode(Decoder in) {
    return switch (in.natural()) {
      case 0 -> CommitRecord.decode(in);
      case 1 -> new Setting(in.string(), in.string());
      case 2 -> new LayoutChange.AddStore(in.string(), in.list(_ -> in.list(Decoder::string)));
      case 3 -> new LayoutChange.AddVoter((int) in.signed(), in.string());
      case 4 -> new LayoutChange.AddFollower((int) in.signed(), in.string());
      case 5 -> new LayoutChange.DropNode((int) in.signed(), in.string());
      case 6 -> new LayoutChange.AddMirror(in.string(), in.string());
      case 7 -> new LayoutChange.DropMirror(in.string(), in.string());
      case 30 -> new LayoutChange.DropStore(in.string());
      case 31 -> new LayoutChange.AddMirrorReplica((int) in.signed(), in.string(), in.natural());
      case 8 -> new LayoutChange.SplitShard((int) in.signed());
      case 9 -> new LayoutChange.SetAddress(in.string(), in.string());
      case 50 ->
          new GuardedSetting(
              in.list(ReadSet.Setting::decode), new Setting(in.string(), in.string()));
      case 40 -> new RaiseLevel(in.natural());
      case 41 -> new NoteMirror(Mirror.decode(in), in.bool());
      case 42 -> {
        long epoch = in.number();
        Moves moves = Moves.decode(in);
        if (!(decode(in) instanceof LayoutChange step)) {
          throw Decoder.malformed("only a change of the layout can be guarded");
        }
        yield new LayoutChange.Guarded(epoch, step, moves);
      }
      case 20 -> {
        byte[] carried = in.bytes();
        yield CommitRecord.decode(in).carrying(carried);
      }
      default -> throw Decoder.malformed("unknown kind of change");
    };
  }
}

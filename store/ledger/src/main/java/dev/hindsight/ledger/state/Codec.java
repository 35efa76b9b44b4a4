package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ByShard;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Testimony;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The bytes of commands, outcomes and commit lists. Commands are stored: never reuse a tag. */
public final class Codec {
  private static final Outcome.Reason[] REASONS = Outcome.Reason.values();

  private Codec() {}

  public static Encoder command(Encoder out, Command command) {
    switch (command) {
      case Command.Commit commit -> commit(out.number(20).bytes(commit.record().carried()), commit);
      case Command.EarlierCommit(Command.Commit commit) -> commit(out.number(0), commit);
      case Command.Abort(WriteId id) -> id.encode(out.number(1));
      case Command.Incarnate(int shard, String node, long nonce) ->
          out.number(2).number(shard).string(node).fixed(nonce);
      case Command.Applied(Command.Holder replica, long version) ->
          holder(out.number(3), replica).number(version);
      case Command.Amend(WriteId id, Change change) -> {
        id.encode(out.number(4));
        Change.encode(out, change);
      }
      case Command.Tick _ -> out.number(5);
      case Command.Open(Layout layout) -> layout.encode(out.number(6));
      case Command.Restore(
              long nonce,
              Layout layout,
              List<Command.Tail> tails,
              CommitRecord contents,
              List<Change.Setting> settings,
              List<Command.UsedKey> keys,
              Command.Renewal renewal) -> {
        if (renewal == null) {
          out.number(11).list(keys, (_, key) -> out.string(key.key()).number(key.version()));
        } else {
          ByShard.encode(
                  renewal.mark().encode(out.number(60).number(renewal.epoch())), renewal.drops())
              .list(renewal.waived(), Encoder::string)
              .bytes(renewal.keys())
              .list(keys, (_, key) -> key.encode(out));
        }
        out.list(settings, (_, setting) -> out.string(setting.key()).string(setting.value()));
        layout.encode(out.fixed(nonce));
        out.list(
            tails,
            (_, tail) ->
                out.number(tail.shard()).number(tail.base()).list(tail.links(), Codec::link));
        contents.encode(out);
      }
      case Command.RestorePart(long nonce, int index, boolean last, byte[] bytes) ->
          out.number(12).fixed(nonce).number(index).bool(last).bytes(bytes);
      case Command.Settled(int shard, long from, long through) ->
          out.number(13).number(shard).number(from).number(through);
      case Command.Recall(String key) -> out.number(8).string(key);
      case Command.Begin(long era) -> out.number(41).fixed(era);
      case Command.Skip(long era) -> out.number(50).fixed(era);
      case Command.Objection(String node, Testimony testimony) ->
          testimony.encode(out.number(42).string(node));
      case Command.Resume(long era, List<String> waived) ->
          out.number(43).fixed(era).list(waived, Encoder::string);
      case Command.Remember(byte[] keys) -> out.number(48).bytes(keys);
      case Command.Proceed(long readmitted, List<Hold> holds) ->
          out.number(49).fixed(readmitted).list(holds, (_, hold) -> hold.encode(out));
      case Command.Readmit(int store) -> out.number(44).number(store);
      case Command.Confirmed(Map<Integer, Long> commits) -> ByShard.encode(out.number(45), commits);
    }
    return out;
  }

  public static Command command(Decoder in) {
    return switch (in.natural()) {
      case 0 -> new Command.EarlierCommit(commit(new byte[0], in));
      case 1 -> new Command.Abort(WriteId.decode(in));
      case 2 -> new Command.Incarnate(in.natural(), in.string(), in.fixed());
      case 3 -> new Command.Applied(holder(in), in.number());
      case 4 -> new Command.Amend(WriteId.decode(in), Change.decode(in));
      case 5 -> new Command.Tick();
      case 6 -> new Command.Open(Layout.decode(in));
      case 7 -> restore(null, List.of(), List.of(), in);
      case 8 -> new Command.Recall(in.string());
      case 9 -> commit(new byte[0], in);
      case 10 -> restore(null, List.of(), settings(in), in);
      case 11 -> restore(null, in.list(Command.UsedKey::decodeBare), settings(in), in);
      case 12 -> new Command.RestorePart(in.fixed(), in.natural(), in.bool(), in.bytes());
      case 13 -> new Command.Settled(in.natural(), in.number(), in.number());
      case 20 -> commit(in.bytes(), in);

      case 40 ->
          restore(
              renewal(0, in, bare -> KeyTable.ofBare(bare, 0)),
              in.list(Command.UsedKey::decodeBare),
              settings(in),
              in);
      case 47 ->
          restore(renewal(0, in, keys -> keys), in.list(Command.UsedKey::decode), settings(in), in);
      case 60 ->
          restore(
              renewal(in.number(), in, keys -> keys),
              in.list(Command.UsedKey::decode),
              settings(in),
              in);
      case 41 -> new Command.Begin(in.fixed());
      case 50 -> new Command.Skip(in.fixed());
      case 42 -> new Command.Objection(in.string(), Testimony.decode(in));
      case 43 -> new Command.Resume(in.fixed(), in.list(Decoder::string));
      case 44 -> new Command.Readmit(in.natural());
      case 46 -> new Command.Remember(KeyTable.ofBare(in.bytes(), 0));
      case 48 -> new Command.Remember(in.bytes());
      case 49 -> new Command.Proceed(in.fixed(), in.list(Hold::decode));
      case 45 -> new Command.Confirmed(ByShard.decode(in));
      default -> throw Decoder.malformed("unknown ledger command");
    };
  }

  private static Command.Renewal renewal(long epoch, Decoder in, UnaryOperator<byte[]> keys) {
    return new Command.Renewal(
        Mark.decode(in),
        ByShard.decode(in),
        in.list(Decoder::string),
        keys.apply(in.bytes()),
        epoch);
  }

  private static List<Change.Setting> settings(Decoder in) {
    return in.list(_ -> new Change.Setting(in.string(), in.string()));
  }

  private static Command.Restore restore(
      Command.@Nullable Renewal renewal,
      List<Command.UsedKey> keys,
      List<Change.Setting> settings,
      Decoder in) {
    return new Command.Restore(
        in.fixed(),
        Layout.decode(in),
        in.list(_ -> new Command.Tail(in.natural(), in.number(), in.list(Codec::link))),
        CommitRecord.decode(in),
        settings,
        keys,
        renewal);
  }

  private static void commit(Encoder out, Command.Commit commit) {
    commit.record().encode(out);
    ReadSet reads = commit.reads();
    out.number(commit.epoch()).list(commit.holders(), Codec::holder).number(reads == null ? 0 : 2);
    if (reads != null) {
      reads.encode(out);
    }
    out.string(commit.idempotencyKey()).list(commit.homeless(), Encoder::term);
  }

  private static Command.Commit commit(byte[] carried, Decoder in) {
    return new Command.Commit(
        CommitRecord.decode(in).carrying(carried),
        in.number(),
        in.list(Codec::holder),
        switch (in.below(3)) {
          case 0 -> null;
          case 1 -> ReadSet.decodeFirstForm(in);
          default -> ReadSet.decode(in);
        },
        in.string(),
        in.list(Decoder::term));
  }

  /** Those up to the end of the input. */
  public static List<Command> commands(Decoder in) {
    List<Command> commands = new ArrayList<>();
    while (in.hasMore()) {
      commands.add(command(in));
    }
    return commands;
  }

  public static Encoder outcome(Encoder out, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed(long version, List<Long> previous) ->
          out.number(0).number(version).list(previous, Encoder::number);
      case Outcome.Duplicate(long version, List<Integer> shards) ->
          out.number(1).number(version).list(shards, (_, shard) -> out.number(shard));
      case Outcome.Incarnation(long incarnation, long lastCommit, long floor) ->
          out.number(2).number(incarnation).number(lastCommit).number(floor);
      case Outcome.Done _ -> out.number(3);
      case Outcome.Unwitnessed(long version) -> out.number(10).number(version);
      case Outcome.Delivered(long version) -> out.number(5).number(version);
      case Outcome.Refused(Outcome.Reason reason, String message) ->
          out.number(4).number(reason.ordinal()).string(message);
    };
  }

  public static Outcome outcome(Decoder in) {
    return switch (in.natural()) {
      case 0 -> new Outcome.Committed(in.number(), in.list(Decoder::number));
      case 1 -> new Outcome.Duplicate(in.number(), in.list(Decoder::natural));
      case 2 -> new Outcome.Incarnation(in.number(), in.number(), in.number());
      case 3 -> new Outcome.Done();
      case 10 -> new Outcome.Unwitnessed(in.number());
      case 4 -> new Outcome.Refused(in.oneOf(REASONS), in.string());
      case 5 -> new Outcome.Delivered(in.number());
      default -> throw Decoder.malformed("unknown ledger outcome");
    };
  }

  public static Encoder commits(Encoder out, ShardCommits commits) {
    out.number(commits.carried().size());
    commits.carried().forEach((id, bytes) -> id.encode(out.bytes(bytes)));
    return out.list(commits.links(), Codec::link)
        .number(commits.lastCommit())
        .number(commits.truncatedThrough())
        .number(commits.layoutEpoch())
        .number(commits.floor())
        .number(commits.confirmed())
        .fixed(commits.era())
        .list(commits.gaps(), (_, gap) -> gap.encode(out));
  }

  public static ShardCommits commits(Decoder in) {
    Map<WriteId, byte[]> carried = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      byte[] bytes = in.bytes();
      carried.put(WriteId.decode(in), bytes);
    }
    return new ShardCommits(
        in.list(Codec::link),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.fixed(),
        in.list(ShardCommits.Gap::decode),
        carried);
  }

  public static void link(Encoder out, ShardCommits.Link link) {
    link.id().encode(out.number(link.version()).number(link.version() - link.previous()));
  }

  public static ShardCommits.Link link(Decoder in) {
    long version = in.number();
    return new ShardCommits.Link(version, version - in.number(), WriteId.decode(in));
  }

  public static byte[] change(Change change) {
    Encoder out = new Encoder(256);
    Change.encode(out, change);
    return out.toBytes();
  }

  private static Encoder holder(Encoder out, Command.Holder holder) {
    return out.number(holder.shard()).string(holder.node()).number(holder.incarnation());
  }

  private static Command.Holder holder(Decoder in) {
    return new Command.Holder(in.natural(), in.string(), in.number());
  }
}

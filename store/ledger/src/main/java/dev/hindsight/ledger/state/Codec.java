package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ById;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Coverage;
import dev.hindsight.ledger.NameFilter;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.log.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The bytes of commands, outcomes and commit lists. Commands are stored: never reuse a tag. */
public final class Codec {
  private static final Outcome.Reason[] REASONS = Outcome.Reason.values();

  private static final int COMMIT_TAG = 20;

  /** Added to the form of a commit's reads if it ends with {@link UnplacedDeletes}. */
  private static final int HAS_UNPLACED = 4;

  /**
   * Added to the form of a commit's reads if a {@link NameFilter} comes last, after any unplaced
   * deletes.
   */
  private static final int HAS_CLAIMED = 8;

  private Codec() {}

  public static boolean isCommit(byte[] command) {
    return new Decoder(command).number() == COMMIT_TAG;
  }

  public static Encoder command(Encoder out, Command command) {
    switch (command) {
      case Command.Commit commit ->
          commit(out.number(COMMIT_TAG).bytes(commit.record().carried()), commit);
      case Command.Abort(WriteId id) -> id.encode(out.number(1));
      case Command.Incarnate(int shard, String node, long nonce) ->
          out.number(2).number(shard).string(node).fixed(nonce);
      case Command.Applied(Command.Holder replica, long version) ->
          holder(out.number(3), replica).number(version);
      case Command.Amend(WriteId id, Change change, String key) -> {
        id.encode(key.isEmpty() ? out.number(4) : out.number(104).string(key));
        Change.encode(out, change);
      }
      case Command.Tick _ -> out.number(5);
      case Command.Recall(String key) -> out.number(8).string(key);
      case Command.Remember(byte[] keys) -> out.number(48).bytes(keys);
      case Command.Expire(byte[] hashes) -> out.number(90).bytes(hashes);
      case Command.Register(String gateway) -> out.number(95).string(gateway);
      case Command.Barrier(int store) -> out.number(70).number(store);
      case Command.Salvage salvage -> {
        salvage.id().encode(out.number(71));
        out.number(salvage.store()).list(salvage.logs(), (_, log) -> log.encode(out));
        out.bool(salvage.replace()).number(salvage.epoch());
        out.number(salvage.export().wholeThrough()).number(salvage.export().noneAfter());
      }
      case Command.Begin begin -> {
        Command.Fork fork = begin.fork();
        out.number(72).number(begin.era()).number(begin.level()).bool(fork != null);
        if (fork != null) {
          settings(
              waived(fork.roster().encode(fork.ancestry().encode(out)), fork.waived()),
              fork.settings());
        }
      }
      case Command.CaughtUp(String node) -> out.number(73).string(node);
      case Command.HandedOver(int store, long index) -> out.number(74).number(store).number(index);
      case Command.DropBarrier(int shard) -> out.number(79).number(shard);
      case Command.Rejoin(int store) -> out.number(75).number(store);
      case Command.Fence(int store, Position lost, boolean minority) ->
          lost.encode(out.number(76).number(store)).bool(minority);
    }
    return out;
  }

  public static Command command(Decoder in) {
    return command(in.natural(), in);
  }

  public static Command command(int tag, Decoder in) {
    return switch (tag) {
      case 1 -> new Command.Abort(WriteId.decode(in));
      case 2 -> new Command.Incarnate(in.natural(), in.string(), in.fixed());
      case 3 -> new Command.Applied(holder(in), in.number());
      case 4 -> new Command.Amend(WriteId.decode(in), Change.decode(in));
      case 104 -> {
        String key = in.string();
        yield new Command.Amend(WriteId.decode(in), Change.decode(in), key);
      }
      case 5 -> new Command.Tick();
      case 8 -> new Command.Recall(in.string());
      case COMMIT_TAG -> commit(in.bytes(), CommitRecord.decode(in), in);
      case 48 -> new Command.Remember(in.bytes());
      case 90 -> new Command.Expire(in.bytes());
      case 95 -> new Command.Register(in.string());
      case 70 -> new Command.Barrier(store(in));
      case 71 ->
          new Command.Salvage(
              WriteId.decode(in),
              store(in),
              in.list(Lineage::decode),
              in.bool(),
              in.number(),
              new Coverage(in.number(), in.number()));
      case 72 ->
          new Command.Begin(
              in.number(),
              in.natural(),
              in.bool()
                  ? new Command.Fork(
                      Ancestry.decode(in), Roster.decode(in), waived(in), settings(in))
                  : null);
      case 73 -> new Command.CaughtUp(in.string());
      case 74 -> new Command.HandedOver(store(in), in.number());
      case 75 -> new Command.Rejoin(store(in));
      case 76 -> new Command.Fence(store(in), Position.decode(in), in.bool());
      case 79 -> new Command.DropBarrier(in.natural());
      default -> throw Decoder.malformed("unknown ledger command");
    };
  }

  private static int store(Decoder in) {
    return in.below(Store.MAX_STORES);
  }

  static Encoder waived(Encoder out, Map<Integer, List<List<String>>> waived) {
    return ById.encode(
        out,
        waived,
        (_, sets) -> out.list(sets, (_, keepers) -> out.list(keepers, Encoder::string)));
  }

  static Map<Integer, List<List<String>>> waived(Decoder in) {
    return ById.decode(in, _ -> in.list(_ -> in.list(Decoder::string)));
  }

  public static Encoder settings(Encoder out, List<Change.Setting> settings) {
    return out.list(settings, (_, setting) -> out.string(setting.key()).string(setting.value()));
  }

  public static List<Change.Setting> settings(Decoder in) {
    return in.list(_ -> new Change.Setting(in.string(), in.string()));
  }

  private static void commit(Encoder out, Command.Commit commit) {
    commit.record().encode(out);
    ReadSet reads = commit.reads();
    NameFilter claimed = commit.claimed();
    out.number(commit.epoch())
        .list(commit.holders(), Codec::holder)
        .number(
            (reads == null ? 0 : reads.hasAccess() ? 3 : 2)
                + (commit.unplaced().isEmpty() ? 0 : HAS_UNPLACED)
                + (claimed == null ? 0 : HAS_CLAIMED));
    if (reads != null) {
      reads.encode(out);
      if (reads.hasAccess()) {
        reads.encodeAccess(out);
      }
    }
    out.string(commit.idempotencyKey()).list(commit.homeless(), Encoder::term);
    if (!commit.unplaced().isEmpty()) {
      commit.unplaced().encode(out);
    }
    if (claimed != null) {
      claimed.encode(out);
    }
  }

  public static Command.Commit commit(byte[] carried, CommitRecord record, Decoder in) {
    long epoch = in.number();
    List<Command.Holder> holders = in.list(Codec::holder);
    int form = in.below(2 * HAS_CLAIMED);
    return new Command.Commit(
        record.carrying(carried),
        epoch,
        holders,
        switch (form % HAS_UNPLACED) {
          case 0 -> null;
          case 1 -> ReadSet.decodeFirstForm(in);
          case 2 -> ReadSet.decode(in);
          default -> ReadSet.decode(in).decodeAccess(in);
        },
        in.string(),
        in.list(Decoder::term),
        (form & HAS_UNPLACED) == 0 ? UnplacedDeletes.NONE : UnplacedDeletes.decode(in),
        form < HAS_CLAIMED ? null : NameFilter.decode(in));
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
      case Outcome.Incarnation(long incarnation, long lastCommit, Timeline timeline) ->
          timeline.encode(out.number(2).number(incarnation).number(lastCommit));
      case Outcome.Done _ -> out.number(3);
      case Outcome.Refused(Outcome.Reason reason, String message) ->
          out.number(4).number(reason.ordinal()).string(message);
      case Outcome.Delivered(long version) -> out.number(5).number(version);
      case Outcome.Unheld(String message) -> out.number(6).string(message);
    };
  }

  public static Outcome outcome(Decoder in) {
    return switch (in.natural()) {
      case 0 -> new Outcome.Committed(in.number(), in.list(Decoder::number));
      case 1 -> new Outcome.Duplicate(in.number(), in.list(Decoder::natural));
      case 2 -> new Outcome.Incarnation(in.number(), in.number(), Timeline.decode(in));
      case 3 -> new Outcome.Done();
      case 4 -> new Outcome.Refused(in.oneOf(REASONS), in.string());
      case 5 -> new Outcome.Delivered(in.number());
      case 6 -> new Outcome.Unheld(in.string());
      default -> throw Decoder.malformed("unknown ledger outcome");
    };
  }

  /** The reply to a bunch of commands, once all their outcomes have come. */
  public static CompletableFuture<byte[]> outcomes(List<CompletableFuture<Outcome>> outcomes) {
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              Encoder out = new Encoder(16 * outcomes.size() + 16);
              outcomes.forEach(outcome -> outcome(out, outcome.join()));
              return out.toBytes();
            });
  }

  public static Encoder commits(Encoder out, ShardCommits commits) {
    out.number(commits.carried().size());
    commits.carried().forEach((id, bytes) -> id.encode(out.bytes(bytes)));
    return out.list(commits.links(), Codec::link)
        .number(commits.lastCommit())
        .number(commits.truncatedThrough())
        .number(commits.layoutEpoch())
        .number(commits.floor())
        .number(commits.held())
        .number(commits.history());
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
        in.number(),
        carried);
  }

  public static void link(Encoder out, ShardCommits.Link link) {
    link.id().encode(out.number(link.version()).number(link.version() - link.previous()));
  }

  public static ShardCommits.Link link(Decoder in) {
    long version = in.number();
    return new ShardCommits.Link(version, version - in.number(), WriteId.decode(in));
  }

  private static Encoder holder(Encoder out, Command.Holder holder) {
    return out.number(holder.shard()).string(holder.node()).number(holder.incarnation());
  }

  private static Command.Holder holder(Decoder in) {
    return new Command.Holder(in.natural(), in.string(), in.number());
  }
}

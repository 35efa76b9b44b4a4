package dev.hindsight.writer.protocol;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.ShardCommits.Link;
import java.util.List;

/**
 * A message of the {@code REPLICA} service: a shard's id, a tag and the fields in order. A {@code
 * history} is the {@linkplain dev.hindsight.catalog.Timeline#name name} of the sender's. Versions
 * mean nothing in another, so a replica refuses all but its own.
 */
public sealed interface ReplicaRequest {
  /** Asks a voter to hold a batch. After its sync, the reply is the voter's incarnation. */
  record Stage(long history, WriteId id, WritePart batch) implements ReplicaRequest {}

  /**
   * Asks a voter to apply its shard's commits up to this one, and sync. The reply is as to a stage.
   */
  record Confirm(long history, long version) implements ReplicaRequest {}

  /** Says that a staged write can never commit. It has no reply. */
  record Discard(long history, WriteId id) implements ReplicaRequest {}

  /** A part of a segment. The reply to the last part comes once the file is checked and synced. */
  record Upload(SegmentFile file, long offset, byte[] chunk) implements ReplicaRequest {}

  /** Says that a bulk load still needs its uploads, or that it never will. It has no reply. */
  record LoadState(long load, boolean running) implements ReplicaRequest {}

  /** Asks a peer for the commits that it applied after a version, and for staged batches. */
  record Pull(long history, long afterVersion, List<WriteId> wanted) implements ReplicaRequest {}

  /** Asks a peer for a chunk of a bulk load's segment. */
  record ReadSegment(SegmentFile file, long offset) implements ReplicaRequest {}

  /**
   * Asks a peer to pin a checkpoint at a version or later, and to describe it.
   *
   * @param held a mirror must lend nothing past this version, since its store may not hold that
   */
  record Borrow(long history, long leastVersion, long held) implements ReplicaRequest {}

  /** Asks for a chunk of one of a borrowed checkpoint's files. */
  record ReadCheckpoint(long loan, int file, long offset) implements ReplicaRequest {}

  /**
   * Asks for the next page of a segment with all that a shard held at an earlier version. The reply
   * says whether more follow, then has the page's bytes; for an empty shard, none. It fails as
   * {@code NOT_FOUND} if the version is not kept.
   *
   * @param reading random, and the same for all pages
   * @param lastCommit what the replica must have applied first
   */
  record ReadKept(long history, long reading, long page, long version, long lastCommit)
      implements ReplicaRequest {
    /** The whole segment is written before its first page. */
    public static final long PATIENCE_MILLIS = 600_000;
  }

  /**
   * Says that running requests read these versions, so that a node's shards keep them for another
   * minute. It has no reply. The shard's id is ignored.
   */
  record KeepVersions(List<Long> versions) implements ReplicaRequest {}

  /** Asks how many quads of each predicate a shard has at a version. The reply is those numbers. */
  record Count(long history, long version, long lastCommit, List<Term> predicates)
      implements ReplicaRequest {}

  /** Asks a peer for the files that it holds of loads that have yet to commit. */
  record ListUploads() implements ReplicaRequest {}

  /**
   * Fails unless the replica is serving. The reply is the last commit that it has applied, whether
   * its disk takes writes, its history, and whether it is still copying retained changes.
   */
  record Probe() implements ReplicaRequest {}

  /**
   * Asks a node what it has of a store, in any history, for a salvage. The shard's id is ignored.
   */
  record ListRemains(String store) implements ReplicaRequest {}

  /** Asks for a chunk of a file that was listed so. The shard's id is ignored. */
  record ReadRemains(String path, long offset) implements ReplicaRequest {}

  /**
   * Has a node set aside a shard's folder whose writes a salvage has saved. It fails as {@code
   * CONFLICT} if the folder is not as it was listed. From level 4.
   *
   * @param lastLogged the last commit in the folder's log, if that has any
   * @param keepThrough the next folder starts with the commits up to this one. With 0 it is empty
   */
  record SetAside(long lastCommit, List<Link> lastLogged, long keepThrough)
      implements ReplicaRequest {}

  /**
   * Asks for a {@link LoggedChange.Page} of the commits in a range of versions. It fails as {@code
   * VERSION_GONE} if the first is not kept.
   *
   * @param lastCommit what the replica must have applied first
   */
  record ReadChanges(long history, long after, long through, long lastCommit, int fullBytes)
      implements ReplicaRequest {}

  /**
   * Asks for further {@link LoggedChange.Quads} of a commit. Those of another edition begin anew.
   */
  record ReadChangedQuads(long history, long version, int source, long edition, long after)
      implements ReplicaRequest {}

  /** Asks for a chunk of a file of retained changes that {@link ListHistory} has listed. */
  record ReadChangeFile(long history, String path, long offset) implements ReplicaRequest {}

  /**
   * Asks a node for the files of a shard's retained changes and kept states, even if it no longer
   * hosts the shard. The reply also says from where the folder still awaits history.
   *
   * @param through later changes may be left out
   */
  record ListHistory(long history, long through) implements ReplicaRequest {}

  /** Asks for a chunk of a kept state's file that {@link ListHistory} has listed. */
  record ReadStateFile(String state, String file, long offset) implements ReplicaRequest {}

  /**
   * Has a serving replica fetch the history in a folder that is about to be deleted. The reply says
   * whether it has finished.
   *
   * @param source the folder's shard: the replica's own, or one that it was split from
   * @param epoch of the layout. A node may hold a shard more than once
   */
  record OfferHistory(long history, String node, int source, long epoch)
      implements ReplicaRequest {}

  /**
   * Has a node offer the history of every shard that it has lost. The reply says whether all of it
   * has been taken. The shard's id is ignored.
   */
  record HandOver() implements ReplicaRequest {}

  /** Asks what is known of the writes before which a replica keeps states. */
  record ListMarks(long history) implements ReplicaRequest {}

  /** Says that a following backup has saved the changes through a version. From level 3. */
  record NoteBackup(long history, long backup, long through) implements ReplicaRequest {}

  /** The tags are sent: never reuse one. */
  default byte[] encode(int shard) {
    Encoder out = new Encoder(256).number(shard);
    switch (this) {
      case Confirm(long history, long version) -> out.number(11).number(history).number(version);
      case Stage(long history, WriteId id, WritePart batch) -> {
        id.encode(out.number(0).number(history));
        batch.encode(out);
      }
      case Discard(long history, WriteId id) -> id.encode(out.number(2).number(history));
      case Upload(SegmentFile file, long offset, byte[] chunk) -> {
        file.encode(out.number(3));
        out.number(offset).bytes(chunk);
      }
      case LoadState(long load, boolean running) -> out.number(4).fixed(load).bool(running);
      case Pull(long history, long after, List<WriteId> wanted) ->
          out.number(5).number(history).number(after).list(wanted, (_, id) -> id.encode(out));
      case ReadSegment(SegmentFile file, long offset) -> {
        file.encode(out.number(6));
        out.number(offset);
      }
      case Borrow(long history, long leastVersion, long held) ->
          out.number(7).number(history).number(leastVersion).number(held);
      case ReadCheckpoint(long loan, int file, long offset) ->
          out.number(8).fixed(loan).number(file).number(offset);
      case KeepVersions(List<Long> versions) -> out.number(31).list(versions, Encoder::number);
      case Count(long history, long version, long lastCommit, List<Term> predicates) ->
          out.number(32)
              .number(history)
              .number(version)
              .number(lastCommit)
              .list(predicates, Encoder::term);
      case ListUploads _ -> out.number(33);
      case ListRemains(String store) -> out.number(50).string(store);
      case ReadRemains(String path, long offset) -> out.number(51).string(path).number(offset);
      case SetAside(long lastCommit, List<Link> lastLogged, long keepThrough) ->
          out.number(52)
              .number(lastCommit)
              .list(lastLogged, ReplicaRequest::encodeLink)
              .number(keepThrough);
      case Probe _ -> out.number(9);
      case ReadChanges read ->
          out.number(60)
              .number(read.history)
              .number(read.after)
              .number(read.through)
              .number(read.lastCommit)
              .number(read.fullBytes);
      case ReadChangedQuads read ->
          out.number(61)
              .number(read.history)
              .number(read.version)
              .signed(read.source)
              .fixed(read.edition)
              .number(read.after);
      case ReadChangeFile(long history, String path, long offset) ->
          out.number(63).number(history).string(path).number(offset);
      case ListHistory(long history, long through) ->
          out.number(64).number(history).number(through);
      case ReadStateFile(String state, String file, long offset) ->
          out.number(65).string(state).string(file).number(offset);
      case OfferHistory(long history, String node, int source, long epoch) ->
          out.number(66).number(history).string(node).number(source).number(epoch);
      case HandOver _ -> out.number(67);
      case ListMarks(long history) -> out.number(68).number(history);
      case NoteBackup(long history, long backup, long through) ->
          out.number(69).number(history).fixed(backup).number(through);
      case ReadKept(long history, long reading, long page, long version, long lastCommit) ->
          out.number(30)
              .number(history)
              .fixed(reading)
              .number(page)
              .number(version)
              .number(lastCommit);
    }
    return out.toBytes();
  }

  /** Reads what follows the shard's id. */
  static ReplicaRequest decode(Decoder in) {
    return switch (in.natural()) {
      case 0 -> new Stage(in.number(), WriteId.decode(in), WritePart.decode(in));
      case 2 -> new Discard(in.number(), WriteId.decode(in));
      case 3 -> new Upload(SegmentFile.decode(in), in.number(), in.bytes());
      case 4 -> new LoadState(in.fixed(), in.bool());
      case 5 -> new Pull(in.number(), in.number(), in.list(WriteId::decode));
      case 6 -> new ReadSegment(SegmentFile.decode(in), in.number());
      case 7 -> new Borrow(in.number(), in.number(), in.number());
      case 8 -> new ReadCheckpoint(in.fixed(), in.natural(), in.number());
      case 9 -> new Probe();
      case 30 -> new ReadKept(in.number(), in.fixed(), in.number(), in.number(), in.number());
      case 31 -> new KeepVersions(in.list(Decoder::number));
      case 32 -> new Count(in.number(), in.number(), in.number(), in.list(Decoder::term));
      case 33 -> new ListUploads();
      case 11 -> new Confirm(in.number(), in.number());
      case 50 -> new ListRemains(in.string());
      case 51 -> new ReadRemains(in.string(), in.number());
      case 52 -> new SetAside(in.number(), in.list(ReplicaRequest::decodeLink), in.number());
      case 60 -> new ReadChanges(in.number(), in.number(), in.number(), in.number(), in.natural());
      case 61 ->
          new ReadChangedQuads(
              in.number(), in.number(), (int) in.signed(), in.fixed(), in.number());
      case 63 -> new ReadChangeFile(in.number(), in.string(), in.number());
      case 64 -> new ListHistory(in.number(), in.number());
      case 65 -> new ReadStateFile(in.string(), in.string(), in.number());
      case 66 -> new OfferHistory(in.number(), in.string(), in.natural(), in.number());
      case 67 -> new HandOver();
      case 68 -> new ListMarks(in.number());
      case 69 -> new NoteBackup(in.number(), in.fixed(), in.number());
      default -> throw Decoder.malformed("unknown request to a replica");
    };
  }

  static void encodeLink(Encoder out, Link link) {
    link.id().encode(out.number(link.version()).number(link.previous()));
  }

  static Link decodeLink(Decoder in) {
    return new Link(in.number(), in.number(), WriteId.decode(in));
  }
}

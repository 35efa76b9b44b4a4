package dev.hindsight.writer.protocol;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.ByShard;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.ShardCommits.Link;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message of the {@code REPLICA} service: a shard's id, a tag and the fields in order. */
public sealed interface ReplicaRequest {
  /** The longest that a voter puts off the sync of a patient request, for others to share it. */
  long PATIENCE_MILLIS = 20;

  /**
   * Asks a voter to hold a batch. After its sync, the reply is the voter's incarnation.
   *
   * @param buildsOn a commit of the shard that the write may have read. It is applied first, so
   *     that no rebuild of the ledger keeps the write without it
   */
  record Stage(WriteId id, WritePart batch, long buildsOn, boolean patient)
      implements ReplicaRequest {}

  /**
   * Asks a voter to apply its shard's commits up to this one, and sync. The reply is as to a stage.
   *
   * @param id of the write that should have this version, if that is known
   */
  record Confirm(long version, boolean patient, @Nullable WriteId id) implements ReplicaRequest {
    public Confirm(long version, boolean patient) {
      this(version, patient, null);
    }
  }

  /**
   * Asks a node for its {@link Testimony}, once its dossier reaches a version. The shard's id is
   * ignored.
   */
  record Testify(long leastFact) implements ReplicaRequest {}

  /** The same for a roll call, once its replicas doubt what is on its way to them. */
  record AnswerRoll() implements ReplicaRequest {}

  /**
   * Has a node sync the mark to which the ledger has skipped, or at which it is about to be
   * rebuilt. The shard's id is ignored.
   *
   * @param proofs to keep through a waiver, since the new ledger keeps the keys of their writes
   */
  record Note(Mark mark, Dossier.Proofs proofs) implements ReplicaRequest {}

  /** Asks a node for the {@link Dossier} that it keeps. The shard's id is ignored. */
  record ReadDossier() implements ReplicaRequest {}

  /**
   * A hint that a write has committed. It has no reply.
   *
   * @param batch for a replica that may not have it
   * @param era one that the ledger had reached before the commit. A replica in another asks the
   *     ledger, which may have lost the commit since
   */
  record Notice(Link link, @Nullable WritePart batch, long era) implements ReplicaRequest {}

  /** Says that a staged write can never commit. It has no reply. */
  record Discard(WriteId id) implements ReplicaRequest {}

  /** A part of a segment. The reply to the last part comes once the file is checked and synced. */
  record Upload(SegmentFile file, long offset, byte[] chunk) implements ReplicaRequest {}

  /** Says that a bulk load still needs its uploads, or that it never will. It has no reply. */
  record LoadState(long load, boolean running) implements ReplicaRequest {}

  /** Asks a peer for the commits that it applied after a version, and for staged batches. */
  record Pull(long afterVersion, List<WriteId> wanted) implements ReplicaRequest {}

  /** Asks a peer for a chunk of a bulk load's segment. */
  record ReadSegment(SegmentFile file, long offset) implements ReplicaRequest {}

  /** Asks a peer to pin a checkpoint at a version or later, and to describe it. */
  record Borrow(long leastVersion) implements ReplicaRequest {}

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
  record ReadKept(long reading, long page, long version, long lastCommit)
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
  record Count(long version, long lastCommit, List<Term> predicates) implements ReplicaRequest {}

  /** Asks a peer for the files that it holds of loads that have yet to commit. */
  record ListUploads() implements ReplicaRequest {}

  /**
   * Fails unless the replica is serving. The reply is the last commit that it has applied, and
   * whether its disk takes writes.
   */
  record Probe() implements ReplicaRequest {}

  /**
   * Asks a node what all its shards hold, to rebuild the ledger. The shard's id is ignored.
   *
   * @param fence whether its shards first end their incarnations, so that they apply nothing more
   *     that the lost ledger committed
   * @param contents whether to list graphs and predicates, which takes reading all data
   * @param writes those to look for among the commits applied. If they are staged, their contents
   *     count too
   * @param reached by shard, the last commit that any replica has applied. The answer has the
   *     siblings of later commits
   * @param common for each shard of which only a minority has got that far, the last commit that a
   *     majority has applied. The answer has the batches of later commits
   * @param keysAfter the answer has the idempotency keys of later commits
   * @param strays batches that replicas stage first, unless they have applied them
   */
  record Survey(
      boolean fence,
      boolean contents,
      List<WriteId> writes,
      Map<Integer, Long> reached,
      Map<Integer, Long> common,
      List<Stray> strays,
      long keysAfter)
      implements ReplicaRequest {
    public Survey(boolean fence, boolean contents, List<WriteId> writes) {
      this(fence, contents, writes, Map.of(), Map.of(), List.of(), Long.MAX_VALUE);
    }

    public static Survey finding(Map<Integer, Long> reached, Map<Integer, Long> common) {
      return new Survey(true, false, List.of(), reached, common, List.of(), Long.MAX_VALUE);
    }

    public static Survey staging(List<Stray> strays) {
      return new Survey(true, false, List.of(), Map.of(), Map.of(), strays, Long.MAX_VALUE);
    }

    public static Survey ofContents(List<WriteId> writes, long keysAfter) {
      return new Survey(true, true, writes, Map.of(), Map.of(), List.of(), keysAfter);
    }
  }

  /** A shard's batch of a commit that a majority of it may have neither applied nor staged. */
  record Stray(int shard, long version, WriteId id, WritePart batch) {
    public void encode(Encoder out) {
      id.encode(out.number(shard).number(version));
      batch.encode(out);
    }

    public static Stray decode(Decoder in) {
      return new Stray(in.natural(), in.number(), WriteId.decode(in), WritePart.decode(in));
    }
  }

  /** The tags are sent: never reuse one. */
  default byte[] encode(int shard) {
    Encoder out = new Encoder(256).number(shard);
    switch (this) {
      case Confirm(long version, boolean patient, WriteId id) -> {
        out.number(11).number(version).bool(patient).bool(id != null);
        if (id != null) {
          id.encode(out);
        }
      }
      case Testify(long leastFact) -> out.number(12).number(leastFact);
      case Note(Mark mark, Dossier.Proofs proofs) -> proofs.encode(mark.encode(out.number(40)));
      case AnswerRoll _ -> out.number(42);
      case ReadDossier _ -> out.number(41);
      case Stage(WriteId id, WritePart batch, long buildsOn, boolean patient) -> {
        id.encode(out.number(0));
        batch.encode(out);
        out.number(buildsOn).bool(patient);
      }
      case Notice notice -> {
        encodeLink(out.number(1), notice.link());
        WritePart batch = notice.batch();
        out.bool(batch != null);
        if (batch != null) {
          batch.encode(out);
        }
        out.fixed(notice.era());
      }
      case Discard(WriteId id) -> id.encode(out.number(2));
      case Upload(SegmentFile file, long offset, byte[] chunk) -> {
        file.encode(out.number(3));
        out.number(offset).bytes(chunk);
      }
      case LoadState(long load, boolean running) -> out.number(4).fixed(load).bool(running);
      case Pull(long after, List<WriteId> wanted) ->
          out.number(5).number(after).list(wanted, (_, id) -> id.encode(out));
      case ReadSegment(SegmentFile file, long offset) -> {
        file.encode(out.number(6));
        out.number(offset);
      }
      case Borrow(long leastVersion) -> out.number(7).number(leastVersion);
      case ReadCheckpoint(long loan, int file, long offset) ->
          out.number(8).fixed(loan).number(file).number(offset);
      case KeepVersions(List<Long> versions) -> out.number(31).list(versions, Encoder::number);
      case Count(long version, long lastCommit, List<Term> predicates) ->
          out.number(32).number(version).number(lastCommit).list(predicates, Encoder::term);
      case ListUploads _ -> out.number(33);
      case Probe _ -> out.number(9);
      case ReadKept(long reading, long page, long version, long lastCommit) ->
          out.number(30).fixed(reading).number(page).number(version).number(lastCommit);
      case Survey survey -> {
        out.number(10)
            .bool(survey.fence())
            .bool(survey.contents())
            .list(survey.writes(), (_, id) -> id.encode(out));
        ByShard.encode(out, survey.reached());
        ByShard.encode(out, survey.common())
            .list(survey.strays(), (_, stray) -> stray.encode(out))
            .number(survey.keysAfter());
      }
    }
    return out.toBytes();
  }

  /** Reads what follows the shard's id. */
  static ReplicaRequest decode(Decoder in) {
    return switch (in.natural()) {
      case 0 -> new Stage(WriteId.decode(in), WritePart.decode(in), in.number(), in.bool());
      case 1 -> new Notice(decodeLink(in), in.bool() ? WritePart.decode(in) : null, in.fixed());
      case 2 -> new Discard(WriteId.decode(in));
      case 3 -> new Upload(SegmentFile.decode(in), in.number(), in.bytes());
      case 4 -> new LoadState(in.fixed(), in.bool());
      case 5 -> new Pull(in.number(), in.list(WriteId::decode));
      case 6 -> new ReadSegment(SegmentFile.decode(in), in.number());
      case 7 -> new Borrow(in.number());
      case 8 -> new ReadCheckpoint(in.fixed(), in.natural(), in.number());
      case 9 -> new Probe();
      case 30 -> new ReadKept(in.fixed(), in.number(), in.number(), in.number());
      case 31 -> new KeepVersions(in.list(Decoder::number));
      case 32 -> new Count(in.number(), in.number(), in.list(Decoder::term));
      case 33 -> new ListUploads();
      case 10 ->
          new Survey(
              in.bool(),
              in.bool(),
              in.list(WriteId::decode),
              ByShard.decode(in),
              ByShard.decode(in),
              in.list(Stray::decode),
              in.number());
      case 11 -> new Confirm(in.number(), in.bool(), in.bool() ? WriteId.decode(in) : null);
      case 12 -> new Testify(in.number());
      case 40 -> new Note(Mark.decode(in), Dossier.Proofs.decode(in));
      case 41 -> new ReadDossier();
      case 42 -> new AnswerRoll();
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

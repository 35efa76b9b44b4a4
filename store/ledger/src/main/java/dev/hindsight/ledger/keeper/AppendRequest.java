package dev.hindsight.ledger.keeper;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LedgerRequest;
import java.util.List;

/**
 * The leader's message to a keeper, which gives an {@link AppendResponse} once it has synced.
 *
 * @param committed the index of the leader's last entry
 * @param keeps the stores for which the node keeps the log
 * @param lifted fences that have been dealt with
 * @param life of the keeper, as the leader last heard it
 * @param fresh the index of an entry that was made after that life began, or 0
 * @param firstEra see {@link FirstEra}
 */
public record AppendRequest(
    String leader,
    long era,
    Ancestry ancestry,
    long committed,
    List<Store> keeps,
    List<Fence> lifted,
    long life,
    long fresh,
    Step step,
    long firstEra) {
  /** What to do with the log. */
  public sealed interface Step {}

  /** Adds entries, if the log ends at this position. With none it only asks. */
  public record Append(Position previous, List<Entry> entries) implements Step {
    public static final Append NOTHING = new Append(Position.NONE, List.of());
  }

  /**
   * Takes the leader's whole log in the place of its own.
   *
   * @param serving the stores that are neither waived nor fenced. None below level 2
   */
  public record Refill(List<String> serving) implements Step {}

  /** Deletes it. */
  public record Retire() implements Step {}

  List<String> serving() {
    return step instanceof Refill(List<String> serving) ? serving : List.of();
  }

  public Encoder encode() {
    Encoder out =
        ancestry.encode(LedgerRequest.KEEP.begin().string(leader).number(era)).number(committed);
    Fence.encodeAll(KeeperMetadata.stores(out, keeps), lifted).fixed(life).number(fresh);
    return FirstEra.append(encodeStep(out), firstEra);
  }

  private Encoder encodeStep(Encoder out) {
    return switch (step) {
      case Append(Position previous, List<Entry> entries) ->
          previous.encode(out.number(0)).list(entries, (_, entry) -> entry.encode(out));
      case Refill(List<String> serving) ->
          serving.isEmpty() ? out.number(1) : out.number(3).list(serving, Encoder::string);
      case Retire _ -> out.number(2);
    };
  }

  static AppendRequest decode(Decoder in) {
    return new AppendRequest(
        in.string(),
        in.number(),
        Ancestry.decode(in),
        in.number(),
        KeeperMetadata.stores(in),
        Fence.decodeAll(in),
        in.fixed(),
        in.number(),
        switch (in.below(4)) {
          case 0 -> new Append(Position.decode(in), in.list(Entry::decode));
          case 1 -> new Refill(List.of());
          case 3 -> new Refill(in.list(Decoder::string));
          default -> new Retire();
        },
        FirstEra.decode(in));
  }
}

package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/**
 * The replicas that the cluster is moving by itself. It changes only together with the layout, in a
 * {@link LayoutChange.Guarded} step, so anyone can take a move up where another has left it.
 *
 * @param epoch of the layout after the cluster's own last step. Any later one is an operator's
 */
public record Moves(long epoch, List<Move> all) {
  static final String SETTING = ShardingSettings.PREFIX + "moves";

  /**
   * The target follows, is promoted if the source votes, and then the source is dropped.
   *
   * @param promoted whether this move has made the target a voter, and so owes the drop of one
   */
  public record Move(int shard, String from, String to, boolean promoted, String reason) {
    public Move afterPromotion() {
      return new Move(shard, from, to, true, reason);
    }

    /** It passes to the halves of a split shard, and is over once another has taken its target. */
    private Stream<Move> in(Layout layout) {
      return layout.heirsOf(layout.shard(shard)).stream()
          .filter(heir -> heir.nodes().contains(to) && heir.voters().contains(to) == promoted)
          .filter(heir -> !promoted || heir.voters().contains(from))
          .map(heir -> new Move(heir.id(), from, to, promoted, reason));
    }
  }

  public static Moves of(Catalog catalog) {
    String text = catalog.settings().get(SETTING);
    if (text == null) {
      return new Moves(0, List.of());
    }
    return decode(new Decoder(Base64.getDecoder().decode(text)));
  }

  /** Those that still need a step, after any change of the layout. */
  Moves in(Layout layout) {
    return new Moves(epoch, all.stream().flatMap(move -> move.in(layout)).toList());
  }

  String asSetting() {
    return Base64.getEncoder().encodeToString(encode(new Encoder()).toBytes());
  }

  Encoder encode(Encoder out) {
    return out.number(epoch)
        .list(
            all,
            (_, move) ->
                out.number(move.shard)
                    .string(move.from)
                    .string(move.to)
                    .bool(move.promoted)
                    .string(move.reason));
  }

  static Moves decode(Decoder in) {
    return new Moves(
        in.number(),
        in.list(_ -> new Move(in.natural(), in.string(), in.string(), in.bool(), in.string())));
  }
}

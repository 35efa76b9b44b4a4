package dev.hindsight.query.plan;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * Every decision in a plan. It names no store, and is right on any catalog.
 *
 * @param blocks for each block of the shape, its items in the order that they run
 * @param costMicros the predicted {@link Work#micros}
 * @param blindRows how many rows a pattern may give in a shard before other orders are weighed
 * @param unmerged a bit for each of the first blocks whose equal rows are not to be merged. Nodes
 *     below level 3 know of none.
 */
public record Choices(List<List<Move>> blocks, double costMicros, int blindRows, long unmerged) {
  /** Weighing costs about as much as reading this many rows. */
  private static final int BLIND_ROWS = 48;

  public Choices(List<List<Move>> blocks, double costMicros) {
    this(blocks, costMicros, BLIND_ROWS);
  }

  public Choices(List<List<Move>> blocks, double costMicros, int blindRows) {
    this(blocks, costMicros, blindRows, 0);
  }

  /** Whether a block merges equal rows, where its reader allows that. */
  public boolean merges(int block) {
    return merges(unmerged, block);
  }

  static boolean merges(long unmerged, int block) {
    return block >= Long.SIZE || (unmerged >>> block & 1) == 0;
  }

  public Choices withUnmerged(long mask) {
    return new Choices(blocks, costMicros, blindRows, mask);
  }

  /** For each block, the numbers of its items in their order. */
  public List<List<Integer>> items() {
    return blocks.stream()
        .map(moves -> moves.stream().map(move -> move.step.item()).toList())
        .toList();
  }

  /** These choices with some items of a block, in this order, in the places that they hold. */
  public Choices inOrder(List<Integer> items) {
    List<List<Move>> reordered = new ArrayList<>();
    for (List<Move> moves : blocks) {
      Iterator<Move> next =
          moves.stream()
              .filter(move -> items.contains(move.step.item()))
              .sorted(Comparator.comparingInt(move -> items.indexOf(move.step.item())))
              .iterator();
      reordered.add(
          moves.stream()
              .map(move -> items.contains(move.step.item()) ? next.next() : move)
              .toList());
    }
    return new Choices(List.copyOf(reordered), costMicros, blindRows, unmerged);
  }

  /** Which bound ends of a pattern go to the stores. The others are joined at the gateway. */
  public enum Method {
    BIND,
    BIND_SUBJECT,
    BIND_OBJECT,
    FETCH
  }

  /**
   * One item in its place.
   *
   * @param position the item's position in its block
   * @param rows the predicted rows into it
   * @param catalogFanOut what the catalog alone predicts
   * @param fanOut what the optimizer believed
   */
  public record Move(
      int position, Method method, Step step, double rows, double catalogFanOut, double fanOut) {
    /** This move by the method that a pattern may use in any place. */
    Move withAllKeys() {
      return by(Method.BIND);
    }

    /** This move where so many times the rows come. */
    Move scaled(double factor) {
      return new Move(position, method, step, rows * factor, catalogFanOut, fanOut);
    }

    public Move by(Method other) {
      return new Move(position, other, step, rows, catalogFanOut, fanOut);
    }
  }

  /**
   * Equal for plans of one shape with the same orders, methods and merges, whatever they predict.
   */
  public long id() {
    Encoder out = new Encoder();
    blocks.forEach(
        moves ->
            out.list(
                moves, (_, move) -> out.number(move.position()).number(move.method().ordinal())));
    writeUnmerged(out);
    return Term.hash(out.array(), 0, out.size());
  }

  public void write(Encoder out) {
    out.list(blocks, (_, moves) -> out.list(moves, Choices::writeMove)).real(costMicros);
    writeUnmerged(out);
  }

  /** It comes last and only if there is any, so other plans keep the ids and bytes of 0.5.0. */
  private void writeUnmerged(Encoder out) {
    if (unmerged != 0) {
      out.fixed(unmerged);
    }
  }

  public static Choices read(Decoder in) {
    return new Choices(
        in.list(_ -> in.list(Choices::readMove)),
        in.real(),
        BLIND_ROWS,
        in.hasMore() ? in.fixed() : 0);
  }

  private static void writeMove(Encoder out, Move move) {
    Step step = move.step();
    out.number(move.position()).number(move.method().ordinal());
    out.number(step.item()).number(step.before()).fixed(step.entry()).fixed(step.signature());
    out.real(move.rows()).real(move.catalogFanOut()).real(move.fanOut());
  }

  private static Move readMove(Decoder in) {
    return new Move(
        in.natural(),
        in.oneOf(Method.values()),
        new Step(in.natural(), in.number(), in.fixed(), in.fixed()),
        in.real(),
        in.real(),
        in.real());
  }
}

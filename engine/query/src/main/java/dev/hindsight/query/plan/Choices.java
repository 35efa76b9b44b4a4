package dev.hindsight.query.plan;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.List;

/**
 * Every decision in a plan. It names no store, and is right on any catalog.
 *
 * @param blocks for each block of the shape, its items in the order that they run
 * @param costMicros the predicted {@link Work#micros}
 * @param blindRows how many rows a pattern may give in a shard before other orders are weighed
 */
public record Choices(List<List<Move>> blocks, double costMicros, int blindRows) {
  /** Weighing costs about as much as reading this many rows. */
  private static final int BLIND_ROWS = 48;

  public Choices(List<List<Move>> blocks, double costMicros) {
    this(blocks, costMicros, BLIND_ROWS);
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
    /** The same by the method that a pattern may use in any place. */
    Move withAllKeys() {
      return new Move(position, Method.BIND, step, rows, catalogFanOut, fanOut);
    }
  }

  /** Equal for plans of one shape with the same orders and methods, whatever they predict. */
  public long id() {
    Encoder out = new Encoder();
    blocks.forEach(
        moves ->
            out.list(
                moves, (_, move) -> out.number(move.position()).number(move.method().ordinal())));
    return Term.hash(out.array(), 0, out.size());
  }

  public void write(Encoder out) {
    out.list(blocks, (_, moves) -> out.list(moves, Choices::writeMove)).real(costMicros);
  }

  public static Choices read(Decoder in) {
    return new Choices(in.list(_ -> in.list(Choices::readMove)), in.real());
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

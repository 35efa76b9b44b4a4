package dev.hindsight.operators;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.AlgebraCodec;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The binary form of a {@link Plan}: a tag, then the record's fields in order. */
public final class PlanCodec {
  private static final int MAX_DEPTH = 500;
  private static final int MAX_SLOTS = 1 << 20;
  private static final int MAX_PARAMETERS = 1 << 20;

  private PlanCodec() {}

  public static Encoder write(Encoder out, Plan plan) {
    return switch (plan) {
      case Plan.Match match ->
          out.number(0).list(match.places(), AlgebraCodec::writeOperand).bool(match.firstOnly());
      case Plan.Sequence(var stages) ->
          out.number(1)
              .list(
                  stages,
                  (_, stage) -> write(out, stage.plan()).signed(stage.item()).ints(stage.dead()));
      case Plan.Filter(var condition) -> expression(out.number(2), condition);
      case Plan.Membership(var term, var parameter, var members, var recurs) ->
          expression(out.number(30), term).number(parameter).bool(members).bool(recurs);
      case Plan.Bind(var slot, var value) -> expression(out.number(3).number(slot), value);
      case Plan.LeftJoin(var right, var origin) -> write(out.number(4), right).number(origin);
      case Plan.Exists(var pattern, var origin, var mark) ->
          write(out.number(5), pattern).number(origin).number(mark);
      case Plan.Union(var branches) -> out.number(6).list(branches, PlanCodec::write);
      case Plan.Values(var slots, var rows) ->
          out.number(7)
              .ints(slots)
              .list(rows, (_, row) -> out.list(row, AlgebraCodec::writeOperand));
      case Plan.HashJoin(var right, var slots) -> write(out.number(8), right).ints(slots);
      case Plan.ValueJoin join ->
          optional(
              write(out.number(21), join.right())
                  .ints(join.shared())
                  .ints(join.slots())
                  .list(join.leftKeys(), PlanCodec::expression)
                  .list(join.rightKeys(), PlanCodec::expression)
                  .number(join.spare()),
              join.lookUp());
      case Plan.Minus(var right, var slots) -> write(out.number(9), right).ints(slots);
      case Plan.Closure closure ->
          optional(
              write(
                      out.number(closure.merges() ? 25 : 10)
                          .number(closure.start())
                          .number(closure.end()),
                      closure.step())
                  .number(closure.from())
                  .number(closure.to())
                  .bool(closure.reflexive())
                  .bool(closure.transitive())
                  .ints(closure.carried()),
              closure.stepBack());
      case Plan.Reaches(var path, var goal) -> write(write(out.number(26), path), goal);
      case Plan.PathCount(var path, var bindsEnd, var countSlot) ->
          write(out.number(33), path).bool(bindsEnd).number(countSlot);
      case Plan.Edges(var step, int from, int to, int mostNodes) ->
          write(out.number(47), step).number(from).number(to).number(mostNodes);
      case Plan.ForEach(var slot, var parameter, var body) ->
          write(out.number(11).number(slot).number(parameter), body);
      case Plan.Pipeline(var stages, _, long pinned) ->
          write(out.number(23), stages).number(pinned);
      case Plan.Group(var input, var keys, var aggregates, int countSlot) ->
          write(
                  countSlot == Plan.Group.UNCOUNTED
                      ? out.number(12)
                      : out.number(24).number(countSlot),
                  input)
              .ints(keys)
              .list(aggregates, AlgebraCodec::writeAggregate);
      case Plan.Order(var input, var keys, var needed) ->
          write(out.number(13), input)
              .list(
                  keys, (_, key) -> expression(out, key.value()).number(key.direction().ordinal()))
              .number(needed);
      case Plan.Cutoff(var input, var key, var identity, var needed, var exact) ->
          expression(write(out.number(27), input), key.value())
              .bool(key.descending())
              .ints(identity)
              .number(needed)
              .bool(exact);
      case Plan.Distinct(var input, var slots) -> write(out.number(14), input).ints(slots);
      case Plan.Window(var input, var offset, var limit) ->
          write(out.number(15), input).number(offset).number(limit);
      case Plan.Count(var pattern, var slot) -> write(out.number(16), pattern).number(slot);
      case Plan.Sample(var pattern, var draws, var weight) ->
          write(out.number(18), pattern).number(draws).number(weight);
      case Plan.Seeded(var body, var keys, var slots) ->
          write(out.number(20), body).ints(keys).ints(slots);
      case Plan.Correlated(var body, var keys, var slots) ->
          write(out.number(17), body).ints(keys).ints(slots);

      case Plan.Conjunction(
              var members,
              var given,
              var kept,
              var distinct,
              var blindRows,
              var merging) ->
          (merging == null ? out.number(19) : merging(out.number(22), merging))
              .list(members, PlanCodec::member)
              .ints(given)
              .ints(kept)
              .bool(distinct)
              .number(blindRows);

      case Plan.External _ ->
          throw new IllegalArgumentException("only a gateway can run this plan");
    };
  }

  public static Plan read(Decoder in) {
    return read(in, 0);
  }

  private static Plan read(Decoder in, int depth) {
    if (depth > MAX_DEPTH) {
      throw Decoder.malformed("a plan is nested too deeply");
    }
    Supplier<Plan> child = () -> read(in, depth + 1);
    return switch (in.natural()) {
      case 0 -> match(in.list(AlgebraCodec::readOperand), in.bool());
      case 1 ->
          new Plan.Sequence(
              in.list(
                  _ ->
                      new Plan.Stage(child.get(), (int) in.signed(), in.ints(), Plan.Anchor.NONE)));
      case 2 -> new Plan.Filter(AlgebraCodec.readExpression(in));
      case 30 ->
          new Plan.Membership(
              operand(AlgebraCodec.readExpression(in)),
              in.below(MAX_PARAMETERS),
              in.bool(),
              in.bool());
      case 3 -> new Plan.Bind(in.natural(), AlgebraCodec.readExpression(in));
      case 4 -> new Plan.LeftJoin(child.get(), in.natural());
      case 5 -> new Plan.Exists(child.get(), in.natural(), in.natural());
      case 6 -> new Plan.Union(in.list(_ -> child.get()));
      case 7 -> new Plan.Values(in.ints(), in.list(_ -> in.list(AlgebraCodec::readOperand)));
      case 8 -> new Plan.HashJoin(child.get(), in.ints());
      case 9 -> new Plan.Minus(child.get(), in.ints());
      case 10 -> closure(in, child, false);
      case 25 -> closure(in, child, true);
      case 26 -> new Plan.Reaches(transitive(child.get()), child.get());
      case 33 -> new Plan.PathCount(transitive(child.get()), in.bool(), in.natural());
      case 47 -> new Plan.Edges(child.get(), in.natural(), in.natural(), in.natural());
      case 11 -> new Plan.ForEach(in.natural(), in.below(MAX_PARAMETERS), child.get());
      case 12 -> new Plan.Group(child.get(), in.ints(), in.list(AlgebraCodec::readAggregate));
      case 13 ->
          new Plan.Order(
              child.get(),
              in.list(
                  _ ->
                      new Algebra.SortKey(
                          AlgebraCodec.readExpression(in),
                          in.oneOf(Algebra.SortKey.Direction.values()))),
              rows(in));
      case 27 ->
          new Plan.Cutoff(
              child.get(),
              new Algebra.SortKey(AlgebraCodec.readExpression(in), in.bool()),
              in.ints(),
              in.below(Plan.Cutoff.MAX_NEEDED + 1),
              in.bool());
      case 14 -> new Plan.Distinct(child.get(), in.ints());
      case 15 -> new Plan.Window(child.get(), rows(in), rows(in));
      case 16 -> new Plan.Count(pattern(child.get()), in.natural());
      case 18 ->
          new Plan.Sample(pattern(child.get()), in.below(Plan.Sample.MAX_DRAWS + 1), in.natural());
      case 20 -> new Plan.Seeded(child.get(), in.ints(), in.ints());
      case 21 ->
          new Plan.ValueJoin(
              child.get(),
              in.ints(),
              in.ints(),
              in.list(AlgebraCodec::readExpression),
              in.list(AlgebraCodec::readExpression),
              in.natural(),
              in.bool() ? child.get() : null);
      case 17 -> new Plan.Correlated(child.get(), in.ints(), in.ints());

      case 19 -> conjunction(null, child, in);
      case 22 -> conjunction(merging(in), child, in);
      case 23 -> new Plan.Pipeline(stages(child.get()), List.of(), in.number());
      case 24 -> countedGroup(in.natural(), child.get(), in);

      default -> throw Decoder.malformed("unknown kind of plan");
    };
  }

  private static Plan closure(Decoder in, Supplier<Plan> child, boolean merges) {
    return new Plan.Closure(
        in.natural(),
        in.natural(),
        child.get(),
        in.natural(),
        in.natural(),
        in.bool(),
        in.bool(),
        in.ints(),
        in.bool() ? child.get() : null,
        merges);
  }

  private static Plan.Closure transitive(Plan path) {
    if (path instanceof Plan.Closure closure && closure.transitive()) {
      return closure;
    }
    throw Decoder.malformed("a goal or a count needs a transitive path");
  }

  private static Plan conjunction(
      Plan.@Nullable Merging merging, Supplier<Plan> child, Decoder in) {
    return new Plan.Conjunction(
        in.list(_ -> member(child.get(), in)),
        in.ints(),
        in.ints(),
        in.bool(),
        in.natural(),
        merging);
  }

  private static Plan.Conjunction stages(Plan plan) {
    if (plan instanceof Plan.Conjunction stages) {
      return stages;
    }
    throw Decoder.malformed("a pipeline needs its stages");
  }

  private static Plan countedGroup(int countSlot, Plan input, Decoder in) {
    return new Plan.Group(input, in.ints(), in.list(AlgebraCodec::readAggregate), countSlot);
  }

  private static Encoder merging(Encoder out, Plan.Merging merging) {
    out.number(merging.countSlot()).bool(merging.counted()).list(merging.readers(), Encoder::ints);
    out.list(Arrays.stream(merging.domains()).boxed().toList(), Encoder::real);
    return out.number(merging.leastRows());
  }

  private static Plan.Merging merging(Decoder in) {
    int countSlot = in.natural();
    boolean counted = in.bool();
    List<int[]> readers = in.list(PlanCodec::slots);
    double[] domains = in.list(Decoder::real).stream().mapToDouble(Double::doubleValue).toArray();
    return new Plan.Merging(countSlot, counted, readers, domains, in.natural());
  }

  private static Encoder optional(Encoder out, @Nullable Plan plan) {
    return plan == null ? out.bool(false) : write(out.bool(true), plan);
  }

  private static void member(Encoder out, Plan.Member member) {
    write(out, member.plan()).signed(member.item()).ints(member.mentions()).ints(member.binds());
    out.ints(member.needs()).number(member.after()).real(member.fanOut());
  }

  private static Plan.Member member(Plan plan, Decoder in) {
    return new Plan.Member(
        plan, (int) in.signed(), slots(in), in.ints(), in.ints(), in.number(), in.real());
  }

  /** For slots that go into a set, which takes memory up to the highest. */
  private static int[] slots(Decoder in) {
    int[] slots = in.ints();
    if (Arrays.stream(slots).anyMatch(slot -> slot < 0 || slot >= MAX_SLOTS)) {
      throw Decoder.malformed("a variable's number");
    }
    return slots;
  }

  private static long rows(Decoder in) {
    long rows = in.number();
    if (rows < 0) {
      throw Decoder.malformed("a negative number of rows");
    }
    return rows;
  }

  private static Plan match(List<Operand> places, boolean firstOnly) {
    if (places.size() != 3 && places.size() != 4) {
      throw Decoder.malformed("a pattern has " + places.size() + " places");
    }
    return Plan.Match.of(places, firstOnly);
  }

  private static Operand operand(Expression expression) {
    if (expression instanceof Operand operand) {
      return operand;
    }
    throw Decoder.malformed("a test of membership needs a term");
  }

  private static Plan.Match pattern(Plan plan) {
    if (plan instanceof Plan.Match match) {
      return match;
    }
    throw Decoder.malformed("a count or a sample needs a pattern");
  }

  private static Encoder expression(Encoder out, Expression expression) {
    AlgebraCodec.writeExpression(out, expression);
    return out;
  }
}

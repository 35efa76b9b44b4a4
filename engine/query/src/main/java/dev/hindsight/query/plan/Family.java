package dev.hindsight.query.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.stream.IntStream;

/**
 * A shape's place among those that differ from it only in LIMIT, OFFSET or the lengths of lists.
 * Each of them numbers its items and variables in its own way, so those are named here by their
 * surroundings. Unlike shapes may by chance get one name, which can cost time but never an answer.
 */
public final class Family {
  private static final java.util.regex.Pattern VARIABLE =
      java.util.regex.Pattern.compile("\\?v\\d++");
  private static final String PARAMETERS = "\\$\\d++(?:, \\$\\d++)*+";
  private static final int ROUNDS = 3;

  private final QueryBlocks outline;

  /** By item. */
  private final int[] names;

  private final int name;

  public Family(QueryBlocks outline) {
    this.outline = outline;
    List<String> texts =
        IntStream.range(0, outline.items())
            .mapToObj(item -> outline.describe(item).replaceAll(PARAMETERS, "_"))
            .toList();
    Map<String, Integer> colours = colours(texts);
    names =
        texts.stream()
            .mapToInt(text -> hash(text, slot -> "" + colours.getOrDefault(slot, 0)))
            .toArray();
    name = finish(outline.root());
  }

  /** Tells the variables apart by their places among the outputs, and then by their items. */
  private Map<String, Integer> colours(List<String> texts) {
    Map<String, Integer> colours = new HashMap<>();
    for (int slot : outline.shape().outputs()) {
      colours.put("?v" + slot, colours.size() + 1);
    }
    for (int round = 0; round < ROUNDS; round++) {
      Map<String, Integer> last = Map.copyOf(colours);
      for (String text : texts) {
        for (String own : VARIABLE.matcher(text).results().map(MatchResult::group).toList()) {
          colours.merge(
              own,
              hash(text, slot -> slot.equals(own) ? "own" : "" + last.getOrDefault(slot, 0)),
              Integer::sum);
        }
      }
    }
    return colours;
  }

  private static int hash(String text, UnaryOperator<String> renamed) {
    return mix(VARIABLE.matcher(text).replaceAll(slot -> renamed.apply(slot.group())).hashCode());
  }

  private static int mix(int hash) {
    return Long.hashCode(hash * 0x9E3779B97F4A7C15L);
  }

  /** Adds what is inside each item to its name, and names the block. */
  private int finish(Block block) {
    int sum = 0;
    for (Item item : block.items()) {
      int own = names[item.id()];
      for (Block inner : item.operation().blocks()) {
        own = mix(own + finish(inner));
      }
      if (item.operation() instanceof Operation.Subquery subquery) {
        for (var modifier : subquery.modifiers()) {
          own = mix(own + modifier.getClass().getName().hashCode());
        }
      }
      names[item.id()] = own;
      sum += own;
    }
    return sum;
  }

  /** Equal for the classes of the family's shapes that are heavy in the same places. */
  public long nameOf(long shapeClass) {
    int weights = ShapeClass.isOnCopy(shapeClass) ? 1 : 0;
    for (ShapeClass.Place place : outline.classPlaces()) {
      weights +=
          ShapeClass.weight(outline, shapeClass, place.item(), place.subject())
              * mix(names[place.item()] + (place.subject() ? 1 : 0));
    }
    return (long) name << Integer.SIZE | Integer.toUnsignedLong(weights);
  }

  /**
   * A relative's orders, methods and merges, for this shape's items. Only {@link Optimizer#cost}
   * can make a plan of them.
   *
   * @throws IllegalArgumentException if the shapes are not alike
   */
  public Choices translate(Choices plan, Family relative) {
    Translation translation = new Translation(plan, relative);
    translation.add(outline.root(), relative.outline.root());
    return new Choices(translation.blocks, 0).withUnmerged(translation.unmerged);
  }

  /** The positions of a block's items, in the order of their names. */
  private List<Integer> byName(Block block) {
    return IntStream.range(0, block.items().size())
        .boxed()
        .sorted(Comparator.comparingInt(position -> names[block.items().get(position).id()]))
        .toList();
  }

  private final class Translation {
    private final Choices plan;
    private final Family relative;
    private final List<List<Choices.Move>> blocks = new ArrayList<>();
    private long unmerged;

    Translation(Choices plan, Family relative) {
      this.plan = plan;
      this.relative = relative;
      IntStream.range(0, outline.blocks()).forEach(_ -> blocks.add(new ArrayList<>()));
    }

    void add(Block own, Block theirs) {
      Optimizer.requireFit(own.items().size() == theirs.items().size());
      List<Integer> ownOrder = byName(own);
      List<Integer> theirOrder = relative.byName(theirs);
      if (!plan.merges(theirs.id()) && own.id() < Long.SIZE) {
        unmerged |= 1L << own.id();
      }
      for (Choices.Move move : plan.blocks().get(theirs.id())) {
        int position = ownOrder.get(theirOrder.indexOf(move.position()));
        blocks.get(own.id()).add(new Choices.Move(position, move.method(), move.step(), 0, 0, 0));
        List<Block> ownInner = own.items().get(position).operation().blocks();
        List<Block> theirInner = theirs.items().get(move.position()).operation().blocks();
        Optimizer.requireFit(ownInner.size() == theirInner.size());
        for (int at = 0; at < ownInner.size(); at++) {
          add(ownInner.get(at), theirInner.get(at));
        }
      }
    }
  }
}

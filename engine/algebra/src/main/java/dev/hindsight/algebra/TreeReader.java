package dev.hindsight.algebra;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** From a {@link Tree} to the shape that it stands for. */
final class TreeReader {
  private int slots;
  private int parameters;

  static Shape shape(Tree query) {
    Encoder encoded = new Encoder();
    query.write(encoded);
    HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(encoded.array(), 0, encoded.size());
    String id =
        HexFormat.of().toHexDigits(hash.getMostSignificantBits())
            + HexFormat.of().toHexDigits(hash.getLeastSignificantBits());
    TreeReader reader = new TreeReader();
    List<Integer> outputs = each(query.child(0), reader::slot);
    Algebra root = reader.pattern(query.child(1));
    List<List<Integer>> readers =
        query.children().stream().skip(2).map(it -> each(it, reader::slot)).toList();
    return new Shape(id, root, outputs, readers, reader.slots, reader.parameters, encoded.size());
  }

  private Algebra pattern(Tree it) {
    Tree first = it.child(0);
    return switch (it.tag()) {
      case TRIPLE -> new Algebra.Triple(operand(first), operand(it.child(1)), operand(it.child(2)));
      case CLOSURE ->
          new Algebra.Closure(
              operand(first),
              operand(it.child(1)),
              pattern(it.child(2)),
              slot(it.child(3)),
              slot(it.child(4)),
              flag(it.child(5)),
              flag(it.child(6)));
      case PATH_SEARCH ->
          new Algebra.PathSearch(
              operand(first), operand(it.child(1)), pattern(it.child(2)), pathQuery(it));
      case LATERAL -> new Algebra.Lateral(pattern(first), pattern(it.child(1)));
      case FOR_EACH ->
          new Algebra.ForEach(
              slot(first), (Operand.Parameter) operand(it.child(1)), pattern(it.child(2)));
      case JOIN -> new Algebra.Join(each(first, this::pattern));
      case LEFT_JOIN ->
          new Algebra.LeftJoin(
              pattern(first), pattern(it.child(1)), each(it.child(2), this::value));
      case MINUS -> new Algebra.Minus(pattern(first), pattern(it.child(1)));
      case UNION -> new Algebra.Union(each(first, this::pattern));
      case FILTER -> new Algebra.Filter(pattern(first), each(it.child(1), this::value));
      case EXTEND -> new Algebra.Extend(pattern(first), slot(it.child(1)), value(it.child(2)));
      case VALUES ->
          new Algebra.Values(
              each(first, this::slot), each(it.child(1), row -> each(row, this::operand)));
      case TABLE ->
          new Algebra.Table(
              each(first, this::slot),
              each(it.child(1), this::slot),
              operand(it.child(2)),
              (int) it.child(3).number());
      case GRAPH -> new Algebra.Graph(operand(first), pattern(it.child(1)));
      case SERVICE -> {
        Map<String, Integer> variables = new TreeMap<>();
        for (Tree entry : it.child(2).children()) {
          variables.put(text(entry.child(0)), slot(entry.child(1)));
        }
        yield new Algebra.Service(
            operand(first),
            text(it.child(1)),
            operand(it.child(4)),
            Collections.unmodifiableMap(variables),
            flag(it.child(3)),
            it.children().stream().skip(5).map(this::slot).toList());
      }
      case GROUP ->
          new Algebra.Group(
              pattern(first), each(it.child(1), this::slot), each(it.child(2), this::aggregate));
      case ORDER ->
          new Algebra.Order(
              pattern(first),
              each(
                  it.child(1),
                  key -> new Algebra.SortKey(value(key.child(0)), flag(key.child(1)))));
      case PROJECT -> new Algebra.Project(pattern(first), each(it.child(1), this::slot));
      case DISTINCT -> new Algebra.Distinct(pattern(first));
      case WINDOW -> new Algebra.Window(pattern(first), it.child(1).number(), it.child(2).number());
      default -> throw Decoder.malformed(it.tag() + " is not a pattern");
    };
  }

  private PathQuery pathQuery(Tree it) {
    return new PathQuery(
        PathQuery.Kind.values()[(int) it.child(3).number()],
        (int) it.child(4).number(),
        (int) it.child(5).number(),
        flag(it.child(6)),
        flag(it.child(7)),
        flag(it.child(8)),
        slot(it.child(9)),
        slot(it.child(10)),
        each(it.child(11), this::slot),
        each(
            it.child(12),
            output ->
                new PathQuery.Output(
                    slot(output.child(0)),
                    PathQuery.Field.values()[(int) output.child(1).number()],
                    (int) output.child(2).number())));
  }

  Expression value(Tree it) {
    return switch (it.tag()) {
      case CALL -> new Expression.Call(text(it.child(0)), each(it.child(1), this::value));
      case EXISTS -> new Expression.Exists(pattern(it.child(0)));
      default -> operand(it);
    };
  }

  Operand operand(Tree it) {
    return switch (it.tag()) {
      case CONSTANT -> new Operand.Constant(Term.wrap(it.bytes()));
      case PARAMETER -> {
        parameters = Math.max(parameters, (int) it.number() + 1);
        yield new Operand.Parameter((int) it.number());
      }
      default -> new Operand.Variable(slot(it));
    };
  }

  Aggregate aggregate(Tree it) {
    String name = text(it.child(1));
    return new Aggregate(
        slot(it.child(0)),
        Stream.of(Aggregate.Kind.values())
            .filter(kind -> kind.name().equals(name))
            .findAny()
            .orElseThrow(() -> Decoder.malformed("an unknown aggregate")),
        flag(it.child(2)),
        flag(it.child(3)),
        each(it.child(4), this::value),
        text(it.child(5)));
  }

  private int slot(Tree it) {
    if (it.tag() != Tree.Tag.VARIABLE) {
      throw Decoder.malformed(it.tag() + " is not a variable");
    }
    slots = Math.max(slots, (int) it.number() + 1);
    return (int) it.number();
  }

  private static <T> List<T> each(Tree list, Function<Tree, T> reader) {
    List<T> items = new ArrayList<>(list.children().size());
    for (Tree child : list.children()) {
      items.add(reader.apply(child));
    }
    return List.copyOf(items);
  }

  private static boolean flag(Tree it) {
    return it.number() != 0;
  }

  private static String text(Tree it) {
    return new String(it.bytes(), UTF_8);
  }
}

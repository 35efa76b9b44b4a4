package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PathQuery;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a piece of algebra does with variables.
 *
 * @param certain bound in every solution, by itself or as the words that a text search is given
 * @param possible bound in some
 * @param mentioned used, also inside expressions and negations, other than as an endpoint
 * @param nodes always bound to a subject or an object of the active graph
 * @param endpoints what it needs from outside before it can run: a SERVICE's endpoint, the given
 *     ends of a path search, or the words of a text search
 */
record Variables(Slots certain, Slots possible, Slots mentioned, Slots nodes, Slots endpoints) {
  static final Variables NONE = bound(Slots.NONE);

  Variables(Slots certain, Slots possible, Slots mentioned, Slots nodes) {
    this(certain, possible, mentioned, nodes, Slots.NONE);
  }

  static Variables bound(Slots slots) {
    return new Variables(slots, slots, slots, Slots.NONE);
  }

  static Variables maybe(Slots slots) {
    return new Variables(Slots.NONE, slots, slots, Slots.NONE);
  }

  static Variables reading(Slots slots) {
    return new Variables(Slots.NONE, Slots.NONE, slots, Slots.NONE);
  }

  /** What is left of these where the solutions are only tested. */
  Variables read() {
    return new Variables(Slots.NONE, Slots.NONE, mentioned, Slots.NONE, endpoints);
  }

  Variables join(Variables other) {
    return new Variables(
        certain.plus(other.certain),
        possible.plus(other.possible),
        mentioned.plus(other.mentioned),
        nodes.plus(other.nodes),
        endpoints.plus(other.endpoints).minus(supplied()).minus(other.supplied()));
  }

  /** Those that it binds in every solution, and does not itself wait for. */
  private Slots supplied() {
    return endpoints.isEmpty() ? certain : certain.minus(endpoints);
  }

  Variables union(Variables other) {
    return new Variables(
        certain.and(other.certain),
        possible.plus(other.possible),
        mentioned.plus(other.mentioned),
        nodes.and(other.nodes),
        endpoints.plus(other.endpoints));
  }

  /** A selected variable is in scope even if nothing binds it, since an EXISTS may. */
  Variables project(Slots slots) {
    return new Variables(certain.and(slots), slots, slots, nodes.and(slots), endpoints.and(slots));
  }

  /** Works these out for algebra, each piece once. */
  static final class Analysis {
    private final IdentityHashMap<Algebra, Variables> known = new IdentityHashMap<>();

    Variables of(Algebra algebra) {
      Variables variables = known.get(algebra);
      if (variables == null) {
        variables = derive(algebra);
        known.put(algebra, variables);
      }
      return variables;
    }

    Slots mentioned(List<Expression> expressions) {
      return read(expressions).mentioned();
    }

    private Variables read(List<Expression> expressions) {
      Variables all = NONE;
      for (Expression expression : expressions) {
        all =
            all.join(
                switch (expression) {
                  case Operand operand -> reading(Slots.of(operand));
                  case Expression.Call call -> read(call.arguments());
                  case Expression.Exists(Algebra pattern) -> of(pattern).read();
                });
      }
      return all;
    }

    /** What a filter, OPTIONAL, MINUS, BIND or LATERAL adds to its left operand. */
    Variables added(Algebra algebra) {
      return switch (algebra) {
        case Algebra.LeftJoin(_, var right, var conditions) ->
            maybe(of(right).possible()).join(of(right).read()).join(read(conditions));
        case Algebra.Minus(_, var right) -> of(right).read();
        case Algebra.Lateral(_, var right) -> of(right);
        case Algebra.Filter(_, var conditions) -> read(conditions);
        case Algebra.Extend(var input, int slot, var value) -> {
          boolean total =
              value instanceof Expression.Exists
                  || (value instanceof Operand operand
                      && of(input).certain().containsAll(Slots.of(operand)));
          Slots target = Slots.NONE.with(slot);
          yield (total ? bound(target) : maybe(target)).join(read(List.of(value)));
        }
        default -> throw new IllegalArgumentException("it has no left operand: " + algebra);
      };
    }

    private Variables derive(Algebra algebra) {
      return switch (algebra) {
        case Algebra.Triple(var subject, var predicate, var object) -> {
          Slots all = Slots.of(subject, predicate, object);
          yield new Variables(all, all, all, Slots.of(subject, object));
        }
        case Algebra.Closure path -> {
          Slots ends = Slots.of(path.subject(), path.object());
          yield new Variables(ends, ends, ends, path.reflexive() ? Slots.NONE : ends);
        }
        case Algebra.PathSearch search -> {
          PathQuery query = search.query();
          Slots all = Slots.of(search.slots().boxed().toList());
          List<Integer> labels =
              query.outputs().stream()
                  .filter(output -> output.field() == PathQuery.Field.LABEL)
                  .filter(it -> !of(search.edge()).certain().has(query.labels().get(it.label())))
                  .map(PathQuery.Output::slot)
                  .toList();
          yield new Variables(
              all.minus(Slots.of(labels)),
              all,
              all,
              Slots.NONE,
              Slots.of(
                  query.givenSource() ? search.source() : null,
                  query.givenDestination() ? search.destination() : null));
        }
        case Algebra.ForEach(int slot, _, var input) -> {
          // A row with no words matches nothing, so each solution has them, though it binds none.
          Slots words = Slots.NONE.with(slot);
          Variables own = of(input);
          yield new Variables(
              own.certain.plus(words),
              own.possible,
              own.mentioned,
              own.nodes,
              own.endpoints.plus(words));
        }
        case Algebra.Lateral(var left, _) -> of(left).join(added(algebra));
        case Algebra.Join(var inputs) -> {
          Variables all = NONE;
          for (Algebra input : inputs) {
            all = all.join(of(input));
          }
          yield all;
        }
        case Algebra.Union(var inputs) ->
            inputs.stream().map(this::of).reduce(Variables::union).orElse(NONE);
        case Algebra.LeftJoin(var left, _, _) -> of(left).join(added(algebra));
        case Algebra.Minus(var left, _) -> of(left).join(added(algebra));
        case Algebra.Filter(var input, _) -> of(input).join(added(algebra));
        case Algebra.Extend(var input, _, _) -> of(input).join(added(algebra));
        case Algebra.Values(var slots, var rows) -> {
          List<Integer> total =
              IntStream.range(0, slots.size())
                  .filter(
                      i -> rows.stream().noneMatch(row -> row.get(i) instanceof Operand.Variable))
                  .mapToObj(slots::get)
                  .toList();
          yield bound(Slots.of(total)).join(maybe(Slots.of(slots)));
        }
        case Algebra.Table table ->
            bound(Slots.of(table.total())).join(maybe(Slots.of(table.slots())));
        case Algebra.Graph(var name, var input) -> {
          Variables inner = of(input).join(bound(Slots.of(name)));
          yield new Variables(
              inner.certain, inner.possible, inner.mentioned, Slots.NONE, inner.endpoints);
        }
        case Algebra.Service service ->
            maybe(Slots.of(service.variables().values()))
                .join(
                    new Variables(
                        Slots.NONE,
                        Slots.NONE,
                        Slots.of(service.sensitive()),
                        Slots.NONE,
                        Slots.of(service.endpoint())));
        case Algebra.Group(var input, var keys, var aggregates) ->
            of(input)
                .project(Slots.of(keys))
                .join(maybe(Slots.of(aggregates.stream().map(Aggregate::slot).toList())));
        case Algebra.Project(var input, var slots) -> of(input).project(Slots.of(slots));
        case Algebra.Order(var input, _) -> of(input);
        case Algebra.Distinct(var input) -> of(input);
        case Algebra.Window(var input, _, _) -> of(input);
      };
    }
  }
}

package dev.hindsight.ledger.log;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * Every position of a log, as the last one of each term.
 *
 * @param earlier those before the last term, oldest first
 */
public record Lineage(List<Position> earlier, Position last) {
  public static final Lineage EMPTY = new Lineage(List.of(), Position.NONE);

  /** Stands for a log of which only one position is known. */
  public static Lineage only(Position position) {
    return new Lineage(List.of(new Position(0, position.index() - 1, 0)), position);
  }

  public Lineage then(Position next) {
    return new Lineage(inSameTerm(last, next) ? earlier : ends().toList(), next);
  }

  public boolean contains(Position position) {
    return position.index() <= last.index() && position.equals(at(position.index()));
  }

  /** The position of an index that it has reached. */
  public Position at(long index) {
    Position end = last;
    for (Position before : earlier.reversed()) {
      if (before.index() < index) {
        break;
      }
      end = before;
    }
    return new Position(end.era(), index, end.term());
  }

  /** The index of the last entry that both have. */
  public long lastSharedIndex(Lineage other) {
    return Stream.concat(ends().filter(other::contains), other.ends().filter(this::contains))
        .mapToLong(Position::index)
        .reduce(0, Math::max);
  }

  /** The last position of each term. */
  public Stream<Position> ends() {
    return Stream.concat(earlier.stream(), Stream.of(last));
  }

  private static boolean inSameTerm(Position a, Position b) {
    return a.era() == b.era() && a.term() == b.term();
  }

  public Encoder encode(Encoder out) {
    return last.encode(out.list(earlier, (_, end) -> end.encode(out)));
  }

  public static Lineage decode(Decoder in) {
    return new Lineage(in.list(Position::decode), Position.decode(in));
  }
}

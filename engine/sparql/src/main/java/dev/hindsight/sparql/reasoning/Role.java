package dev.hindsight.sparql.reasoning;

import dev.hindsight.core.Term;
import java.util.Comparator;

/** A property, read from subject to object or the other way. */
record Role(Term property, boolean inverted) implements Comparable<Role> {
  private static final Comparator<Role> ORDER =
      Comparator.comparing(Role::property).thenComparing(Role::inverted);

  static Role of(Term property) {
    return new Role(property, false);
  }

  Role inverse() {
    return new Role(property, !inverted);
  }

  @Override
  public int compareTo(Role other) {
    return ORDER.compare(this, other);
  }
}

package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a token or a group may do, by names of stores. Each right includes those before it.
 *
 * @param admin the stores for which it may make and revoke tokens
 */
public record Grant(String name, List<String> read, List<String> write, List<String> admin) {
  /** Stands for every store, present and future. */
  public static final String EVERY_STORE = "*";

  static final Grant ROOT = new Grant("root", List.of(), List.of(), List.of(EVERY_STORE));

  /** A list that JSON leaves out is empty. */
  public Grant {
    read = orEmpty(read);
    write = orEmpty(write);
    admin = orEmpty(admin);
  }

  private static List<String> orEmpty(@Nullable List<String> stores) {
    return stores == null ? List.of() : List.copyOf(stores);
  }

  Rights rights(Layout layout) {
    long administered = mask(admin, layout);
    long written = administered | mask(write, layout);
    return new Rights(name, written | mask(read, layout), written, administered);
  }

  Stream<String> stores() {
    return Stream.of(read, write, admin).flatMap(List::stream);
  }

  /** With dropped stores, so that a reader of changes is told of the drop. */
  private static long mask(List<String> names, Layout layout) {
    long mask = names.contains(EVERY_STORE) ? Rights.ALL : 0;
    for (Store store : layout.stores()) {
      mask |= names.contains(store.name()) ? store.mask() : 0;
    }
    return mask;
  }
}

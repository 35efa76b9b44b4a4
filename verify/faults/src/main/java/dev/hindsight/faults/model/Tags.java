package dev.hindsight.faults.model;

import dev.hindsight.faults.history.View;
import java.util.List;

/**
 * Data on which the second store seems not worth asking, because it repeats the first. Writes then
 * make it the only holder of some tags.
 */
public final class Tags {
  public static final int ITEMS = 3000;
  static final int AT_FIRST = 2;
  private static final int BUNCH = 4;

  private Tags() {}

  public static View viewOf(int item) {
    return new View(View.Shape.TAGS, item / BUNCH);
  }

  static String query(long bunch) {
    return "SELECT (COUNT(*) AS ?n) {<~bunch/" + bunch + "> <~holds> ?item. ?item <~tag> ?tag}";
  }

  static List<String> inFirstStore(int item) {
    return List.of(
        "<~bunch/%d> <~holds> <~item/%d>".formatted(item / BUNCH, item),
        tag(item, "\"own\""),
        repeated(item));
  }

  static String repeated(int item) {
    return tag(item, "\"repeated\"");
  }

  static String tag(int item, String tag) {
    return "<~item/" + item + "> <~tag> " + tag;
  }
}

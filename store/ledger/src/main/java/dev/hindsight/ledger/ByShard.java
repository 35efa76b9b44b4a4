package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Map;
import java.util.TreeMap;

/** The bytes of a version for each of some shards. */
public final class ByShard {
  private ByShard() {}

  public static Encoder encode(Encoder out, Map<Integer, Long> versions) {
    return out.list(
        versions.entrySet(), (_, each) -> out.number(each.getKey()).number(each.getValue()));
  }

  public static Map<Integer, Long> decode(Decoder in) {
    Map<Integer, Long> versions = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      versions.put(in.natural(), in.number());
    }
    return versions;
  }
}

package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The bytes of something for each of some stores or shards. Equal maps give equal bytes. */
public final class ById {
  private ById() {}

  public static <T> Encoder encode(
      Encoder out, Map<Integer, T> values, BiConsumer<Encoder, T> writer) {
    return out.list(
        new TreeMap<>(values).entrySet(),
        (_, each) -> writer.accept(out.number(each.getKey()), each.getValue()));
  }

  public static <T> Map<Integer, T> decode(Decoder in, Function<Decoder, T> reader) {
    Map<Integer, T> values = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      values.put(in.natural(), reader.apply(in));
    }
    return values;
  }
}

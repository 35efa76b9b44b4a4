package dev.hindsight.operators.fragment;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.PlanCodec;
import dev.hindsight.operators.PlanSlots;
import java.util.Arrays;

/**
 * A plan for one shard. It runs on a batch of keys and answers, for each, with solutions.
 *
 * @param slots the width of its batches; the last slot numbers the keys
 * @param items for each counter of its stages, the query's item that it counts
 * @param parameters the parameters that it reads, which are all that are sent
 * @param distinct whether repeated solutions may be left out
 * @param expectedBytes the memory that it is known to need, or 0. A replica with less refuses it
 *     before reading anything.
 * @param inColumns whether its keys and rows travel as columns, which needs cluster level 3
 * @param numbers slots whose plain numbers come in columns before the keys. If there are any, the
 *     first is the last slot, and keys that share a number are answered as one.
 */
public record Fragment(
    Plan plan,
    int slots,
    int[] items,
    int[] parameters,
    int[] keys,
    int[] outputs,
    boolean distinct,
    long expectedBytes,
    boolean inColumns,
    int[] numbers) {
  static final int MAX_NUMBER = 1 << 20;

  private static final int MOST_UNCHECKED_SLOTS = 1024;

  public Fragment(
      Plan plan,
      int slots,
      int[] items,
      int[] parameters,
      int[] keys,
      int[] outputs,
      boolean distinct) {
    this(plan, slots, items, parameters, keys, outputs, distinct, 0, false, new int[0]);
  }

  public Fragment withColumns() {
    return new Fragment(
        plan, slots, items, parameters, keys, outputs, distinct, expectedBytes, true, numbers);
  }

  /**
   * The fragment as requests carry it: a 128-bit hash, by which replicas cache it, then its form.
   */
  public byte[] toBytes() {
    Encoder body = PlanCodec.write(new Encoder(), plan);
    body.number(slots).ints(items).ints(parameters).ints(keys).ints(outputs).bool(distinct);
    if (inColumns) {
      body.number(expectedBytes).bool(true).ints(numbers);
    } else if (expectedBytes > 0) {
      body.number(expectedBytes);
    }
    var hash = com.dynatrace.hash4j.hashing.Hashing.xxh3_128().hashBytesTo128Bits(body.toBytes());
    return new Encoder()
        .fixed(hash.getMostSignificantBits())
        .fixed(hash.getLeastSignificantBits())
        .bytes(body.toBytes())
        .toBytes();
  }

  static Fragment read(Decoder in) {
    Fragment fragment =
        new Fragment(
            PlanCodec.read(in),
            in.below(MAX_NUMBER),
            in.ints(),
            in.ints(),
            in.ints(),
            in.ints(),
            in.bool(),
            in.hasMore() ? in.number() : 0,
            in.hasMore() && in.bool(),
            in.hasMore() ? in.ints() : new int[0]);
    if (Arrays.stream(fragment.parameters).anyMatch(index -> index < 0 || index >= MAX_NUMBER)) {
      throw Decoder.malformed("a parameter's number");
    }
    return fragment.slots > MOST_UNCHECKED_SLOTS ? fragment.narrowed() : fragment;
  }

  /**
   * With no more slots than it uses. It comes with the width of its whole query, and each batch has
   * an array that long. If nothing names the last slot, any free one can number the keys.
   */
  private Fragment narrowed() {
    int width = Math.min(slots - 2, PlanSlots.highest(plan, keys, outputs, numbers)) + 2;
    return new Fragment(
        plan, width, items, parameters, keys, outputs, distinct, expectedBytes, inColumns, numbers);
  }
}

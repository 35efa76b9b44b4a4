package dev.hindsight.copy.placement;

import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.Sizes;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.List;

/**
 * What a gateway says of its copy.
 *
 * @param copiedStores the mask of the stores that it may copy
 * @param allFits whether everything fits, as far as it knows
 * @param held the {@linkplain #print print} of the scope in service
 * @param bytes what that takes
 * @param outgrown the print of a scope that it cannot keep a copy of within its limit
 * @param measured the print of the scope that it last measured
 * @param measures what that took, by store
 * @param answers how many came from where, by the ordinal of {@code Served}
 */
public record CopyReport(
    long limitBytes,
    long copiedStores,
    boolean allFits,
    long held,
    long bytes,
    boolean building,
    long outgrown,
    long measured,
    List<Sizes.Measure> measures,
    List<Long> answers,
    String reason) {

  /** Tells scopes apart. */
  public static long print(CopyScope scope) {
    Encoder out = scope.encode(new Encoder());
    return Term.hash(out.array(), 0, out.size());
  }

  /** Whether it cannot hold everything, or may soon not. */
  boolean isNearlyFull() {
    return limitBytes > 0 && (!allFits || bytes > Headroom.FILLED * limitBytes);
  }

  Encoder encode(Encoder out) {
    return out.number(limitBytes)
        .signed(copiedStores)
        .bool(allFits)
        .fixed(held)
        .number(bytes)
        .bool(building)
        .fixed(outgrown)
        .fixed(measured)
        .list(measures, (_, each) -> out.real(each.estimated()).real(each.real()))
        .list(answers, Encoder::number)
        .string(reason);
  }

  static CopyReport decode(Decoder in) {
    return new CopyReport(
        in.number(),
        in.signed(),
        in.bool(),
        in.fixed(),
        in.number(),
        in.bool(),
        in.fixed(),
        in.fixed(),
        in.list(_ -> new Sizes.Measure(in.real(), in.real())),
        in.list(Decoder::number),
        in.string());
  }
}

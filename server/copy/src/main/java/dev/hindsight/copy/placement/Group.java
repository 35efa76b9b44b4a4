package dev.hindsight.copy.placement;

import dev.hindsight.copy.CopyScope;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * Gateways that hold the same scope.
 *
 * @param holders those that are to hold it. The first builds it, and the others take its files.
 * @param leavers those that still hold it while they build another
 * @param share how much of the traffic it covered when it was published, from 0 to 1
 */
public record Group(CopyScope scope, List<String> holders, List<String> leavers, double share) {
  void encode(Encoder out) {
    scope.encode(out).list(holders, Encoder::string).list(leavers, Encoder::string).real(share);
  }

  static Group decode(Decoder in) {
    return new Group(
        CopyScope.decode(in), in.list(Decoder::string), in.list(Decoder::string), in.real());
  }
}

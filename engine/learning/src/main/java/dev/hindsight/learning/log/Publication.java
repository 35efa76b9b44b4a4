package dev.hindsight.learning.log;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.SharedFanOuts;
import java.util.List;

/**
 * What the predictor tells a gateway about one partition.
 *
 * @param cursor to send with the next request, so as to hear only of later decisions
 */
record Publication(long cursor, List<Decision> decisions, SharedFanOuts fanOuts) {
  byte[] toBytes() {
    Encoder out = new Encoder().fixed(cursor);
    out.list(decisions, (_, decision) -> decision.write(out));
    fanOuts.write(out);
    return out.toBytes();
  }

  static Publication read(Decoder in) {
    return new Publication(in.fixed(), in.list(Decision::read), SharedFanOuts.read(in));
  }
}

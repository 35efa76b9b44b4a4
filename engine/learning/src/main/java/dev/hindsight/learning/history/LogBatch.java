package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * What a gateway appends to one partition of the log.
 *
 * @param origin a random number that lasts as long as the gateway's process
 * @param sequence rises with each new batch, so that one that is sent again counts once
 */
public record LogBatch(long origin, long sequence, List<Decision> decisions, List<Sample> samples) {
  public long runs() {
    return samples.stream().mapToLong(sample -> sample.runs().count()).sum();
  }

  public void write(Encoder out) {
    out.fixed(origin).number(sequence);
    out.list(decisions, (_, decision) -> decision.write(out));
    out.list(samples, (_, sample) -> sample.write(out));
  }

  public static LogBatch read(Decoder in) {
    return new LogBatch(in.fixed(), in.number(), in.list(Decision::read), in.list(Sample::read));
  }
}

package dev.hindsight.simulation;

import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.Collection;
import java.util.List;

/**
 * What a test may pick to lose or to hold back.
 *
 * @param body for a reply, that of its request
 */
public record Message(String from, String to, Object body, boolean isReply) {
  static Object bodyOf(Service service, byte[] request) {
    Decoder in = new Decoder(request);
    if (service != Service.REPLICA) {
      LedgerRequest kind = LedgerRequest.of(in);
      return kind == LedgerRequest.GUARDED ? bodyOf(service, in.bytes()) : kind;
    }
    in.natural();
    return ReplicaRequest.decode(in);
  }

  public boolean touches(Collection<String> machines) {
    return machines.contains(from) || machines.contains(to);
  }

  public boolean crosses(Collection<String> side) {
    return side.contains(from) != side.contains(to);
  }

  /** A refusal of these says that they had no effect, so only their sender may repeat them. */
  boolean mayBeRepeated() {
    return !List.of(LedgerRequest.SUBMIT, LedgerRequest.PASS_ON, LedgerRequest.START)
        .contains(body);
  }
}

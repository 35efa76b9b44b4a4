package dev.hindsight.ledger.client;

import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node that may take commands: a member, or a relay.
 *
 * @param detour whether it is a member that is asked to pass them on to its leader
 */
record CommandTarget(String node, Service service, boolean detour) {
  static List<CommandTarget> inOrder(List<String> relays, List<String> members) {
    return Stream.of(
            relays.stream().map(relay -> new CommandTarget(relay, Service.RELAYED_COMMAND, false)),
            members.stream().map(member -> new CommandTarget(member, Service.LEDGER, false)),
            members.stream().map(member -> new CommandTarget(member, Service.LEDGER, true)))
        .flatMap(targets -> targets)
        .toList();
  }

  Encoder begin(LedgerRequest kind) {
    return detour ? LedgerRequest.PASS_ON.begin().number(kind.ordinal()) : kind.begin();
  }

  boolean isRelay() {
    return service == Service.RELAYED_COMMAND;
  }
}

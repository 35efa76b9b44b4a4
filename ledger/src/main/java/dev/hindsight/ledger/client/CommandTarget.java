package dev.hindsight.ledger.client;

import dev.hindsight.wire.Service;
import java.util.List;
import java.util.stream.Stream;

/** A node that may take commands: a member, or a relay. */
record CommandTarget(String node, Service service) {
  static List<CommandTarget> inOrder(List<String> relays, List<String> members) {
    return Stream.concat(
            relays.stream().map(relay -> new CommandTarget(relay, Service.RELAYED_COMMAND)),
            members.stream().map(member -> new CommandTarget(member, Service.LEDGER)))
        .toList();
  }

  boolean isRelay() {
    return service == Service.RELAYED_COMMAND;
  }
}

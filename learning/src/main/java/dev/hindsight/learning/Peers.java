package dev.hindsight.learning;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells the other gateways of decisions, with no planner between.
 *
 * <p>A few gateways tell each other directly. Many stand in a square: each tells its row, and those
 * pass it down their columns, so that messages and connections grow with the root of their number.
 * News that is lost costs a trial and nothing else, since every gateway keeps its own leases.
 *
 * <p>A message is a series of decisions. If it starts with a zero, which no decision does, it is to
 * be passed on.
 */
final class Peers {
  private static final int MOST_IN_ONE_ROW = 9;

  private final Network network;
  private final int count;
  private final int self;
  private final List<String> row;
  private final List<String> column;
  private final List<Decision> own = new ArrayList<>();
  private final List<Decision> passing = new ArrayList<>();

  Peers(Network network, List<String> gateways) {
    this.network = network;
    List<String> all =
        Stream.concat(gateways.stream(), Stream.of(network.self())).distinct().sorted().toList();
    count = all.size();
    self = all.indexOf(network.self());
    int width = count <= MOST_IN_ONE_ROW ? count : (int) Math.ceil(Math.sqrt(count));
    // A short last row borrows from the one above, so that it reaches every column.
    int first = Math.min(self - self % width, count - width);
    row =
        IntStream.range(first, first + width).filter(at -> at != self).mapToObj(all::get).toList();
    column =
        IntStream.iterate(self % width, at -> at < count, at -> at + width)
            .filter(at -> at != self)
            .mapToObj(all::get)
            .toList();
  }

  /** Where this gateway stands, from 0 to below 1, in a line that starts at a hash. */
  double rank(int hash) {
    return (double) Math.floorMod(self - hash, count) / count;
  }

  void announce(Decision decision) {
    own.add(decision);
    passing.add(decision);
  }

  List<Decision> hear(byte[] message) {
    Decoder in = new Decoder(message);
    boolean passOn = message.length > 0 && message[0] == 0 && in.number() == 0;
    List<Decision> decisions = new ArrayList<>();
    while (in.hasMore()) {
      decisions.add(Decision.read(in));
    }
    if (passOn) {
      passing.addAll(decisions);
    }
    return decisions;
  }

  void flush() {
    send(own, row, !column.isEmpty());
    send(passing, column, false);
  }

  private void send(List<Decision> decisions, List<String> gateways, boolean passOn) {
    if (!decisions.isEmpty() && !gateways.isEmpty()) {
      Encoder out = passOn ? new Encoder().number(0) : new Encoder();
      decisions.forEach(decision -> decision.write(out));
      byte[] message = out.toBytes();
      gateways.forEach(gateway -> network.tell(gateway, Service.GUARD, message));
    }
    decisions.clear();
  }
}

package dev.hindsight.learning;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells the other gateways of decisions and searches, with no planner between.
 *
 * <p>A few gateways tell each other directly. Many stand in a square: each tells its row, and those
 * pass it down their columns, so that messages and connections grow with the root of their number.
 * News that is lost costs a trial and nothing else, since every gateway keeps its own leases.
 *
 * <p>A message says whether it is to be passed on, and then lists its {@link News}.
 */
final class PeerBroadcast {
  private static final int MOST_IN_ONE_ROW = 9;

  /** What gateways have to tell. */
  record News(List<Decision> decisions, List<SearchProgress> searches) {
    News() {
      this(new ArrayList<>(), new ArrayList<>());
    }

    byte[] toMessage(boolean passOn) {
      return new Encoder()
          .bool(passOn)
          .list(decisions, (out, decision) -> decision.write(out))
          .list(searches, (out, search) -> search.write(out))
          .toBytes();
    }
  }

  /** Where one gateway stands among some. */
  private record Grid(
      List<String> gateways, int count, int self, List<String> row, List<String> column) {
    static Grid of(List<String> gateways, String name) {
      List<String> all =
          Stream.concat(gateways.stream(), Stream.of(name)).distinct().sorted().toList();
      int count = all.size();
      int self = all.indexOf(name);
      int width = count <= MOST_IN_ONE_ROW ? count : (int) Math.ceil(Math.sqrt(count));
      // A short last row borrows from the one above, so that it reaches every column.
      int first = Math.min(self - self % width, count - width);
      return new Grid(
          gateways,
          count,
          self,
          IntStream.range(first, first + width)
              .filter(at -> at != self)
              .mapToObj(all::get)
              .toList(),
          IntStream.iterate(self % width, at -> at < count, at -> at + width)
              .filter(at -> at != self)
              .mapToObj(all::get)
              .toList());
    }
  }

  private final Network network;
  private final Supplier<List<String>> present;
  private final News own = new News();
  private final News passing = new News();

  /** As of the last {@link #flush}. */
  private volatile Grid grid;

  PeerBroadcast(Network network, Supplier<List<String>> gateways) {
    this.network = network;
    present = gateways;
    grid = Grid.of(gateways.get(), network.self());
  }

  boolean areFew() {
    return grid.count <= MOST_IN_ONE_ROW;
  }

  /** How many gateways stand before this one in a line that starts at a hash. */
  int place(int hash) {
    Grid now = grid;
    return Math.floorMod(now.self - hash, now.count);
  }

  /** This gateway's {@link #place} as a share of all, from 0 to below 1. */
  double rank(int hash) {
    return (double) place(hash) / grid.count;
  }

  void announce(Decision decision) {
    own.decisions.add(decision);
    passing.decisions.add(decision);
  }

  void announce(SearchProgress search) {
    own.searches.add(search);
    passing.searches.add(search);
  }

  News hear(byte[] message) {
    Decoder in = new Decoder(message);
    boolean passOn = in.bool();
    News news = new News(in.list(Decision::read), in.list(SearchProgress::read));
    if (passOn) {
      passing.decisions.addAll(news.decisions);
      passing.searches.addAll(news.searches);
    }
    return news;
  }

  void flush() {
    List<String> gateways = present.get();
    if (!gateways.equals(grid.gateways)) {
      grid = Grid.of(gateways, network.self());
    }
    send(own, grid.row, !grid.column.isEmpty());
    send(passing, grid.column, false);
  }

  private void send(News news, List<String> gateways, boolean passOn) {
    if (!(news.decisions.isEmpty() && news.searches.isEmpty()) && !gateways.isEmpty()) {
      byte[] message = news.toMessage(passOn);
      gateways.forEach(gateway -> network.tell(gateway, Service.GUARD, message));
    }
    news.decisions.clear();
    news.searches.clear();
  }
}

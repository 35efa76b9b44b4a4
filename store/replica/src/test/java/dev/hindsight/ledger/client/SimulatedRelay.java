package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.Feed;
import dev.hindsight.ledger.protocol.FeedService;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.RoundQuestion;
import dev.hindsight.simulation.Simulator;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** A relay's rounds and feed, from the real parts, but with a round for each question. */
final class SimulatedRelay implements Network.Handler, FeedService.Source {
  private final ScheduledExecutorService loop;
  private final RoundRouter rounds;
  private final FeedService parent;
  private Catalog returned;

  SimulatedRelay(
      Simulator.Host host, ScheduledExecutorService loop, MemberCalls members, long readerId) {
    this.loop = loop;
    Feed feed = Feed.forReplay();
    FeedFollower follower =
        new FeedFollower(
            host, host, new FollowedCatalog(feed), readerId, new FeedFollower.Observer() {});
    rounds = new RoundRouter(members, follower, new Relays(host, host, List.of()), host, readerId);
    parent = new FeedService(feed, this, host, host::soon);
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    return switch (LedgerRequest.of(in)) {
      case READ -> read(RoundQuestion.decode(in));
      case FEED -> parent.blocks(in);
      default -> CompletableFuture.completedFuture(new byte[0]);
    };
  }

  private CompletableFuture<byte[]> read(RoundQuestion question) {
    return rounds
        .run(loop, returned == null ? -1 : returned.version(), 0)
        .thenApply(
            result -> {
              if (returned == null || result.catalog().version() > returned.version()) {
                returned = result.catalog();
              }
              Encoder terms = result.terms().encode(new Encoder(), question.wantsRoom());
              byte[] reply =
                  parent.version(question.offset(), question.wantsTail(), terms).toBytes();
              parent.advance();
              return reply;
            });
  }

  @Override
  public Catalog catalog() {
    if (returned == null) {
      throw new HindsightException(ErrorCode.NOT_READY, "the relay has yet to hear the ledger");
    }
    return returned;
  }

  @Override
  public long through(Catalog catalog) {
    return catalog.version();
  }
}

package dev.hindsight.ledger.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Writes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No time passes here, so nothing is pushed for having lingered. */
class FeedServiceTest implements FeedService.Source, Scheduler {
  private static final int SHARDS = 30;

  private final Feed feed = Feed.forReplay();
  private final FeedService service = new FeedService(feed, this, this, this);
  private Catalog catalog =
      Catalog.of(
          Layout.EMPTY.with(
              new LayoutChange.AddStore("a", Collections.nCopies(SHARDS, List.of("n")))));

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public long through(Catalog told) {
    return told.version();
  }

  @Override
  public long nowMicros() {
    return 0;
  }

  @Override
  public void afterMicros(long micros, Runnable task) {}

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  private CompletableFuture<byte[]> ask(int reader, List<Integer> awaitedShards) {
    Encoder request = Offset.of(reader, catalog).encode(new Encoder()).bool(true).bool(false);
    return service.blocks(
        new Decoder(request.list(awaitedShards, (out, shard) -> out.number(shard)).toBytes()));
  }

  private void commit(int shard) {
    CommitRecord record =
        new CommitRecord(Writes.id(catalog.version()), new int[] {shard}, List.of(), List.of(), 0);
    catalog = catalog.apply(record);
    feed.executed(catalog.version(), record);
    feed.seal();
    service.advance();
  }

  @Test
  void ofAThousandReadersOnlyThoseWhoAwaitItsShardArePushedACommit() {
    List<CompletableFuture<byte[]>> requests = new ArrayList<>();
    for (int reader = 0; reader < 1000; reader++) {
      requests.add(ask(reader, reader < 5 * SHARDS ? List.of(reader % SHARDS, 9999) : List.of()));
    }

    for (int shard = 0; shard < SHARDS; shard++) {
      commit(shard);

      assertEquals(5L * (shard + 1), requests.stream().filter(CompletableFuture::isDone).count());
      Decoder reply = new Decoder(requests.get(shard).resultNow());
      var _ = TimelineHeader.read(reply);
      assertEquals(shard + 1, CommitBatch.decode(reply).after(0).size(), "with those before it");
    }
  }
}

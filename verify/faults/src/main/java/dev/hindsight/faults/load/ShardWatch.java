package dev.hindsight.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Split;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Notes when any store gains a shard. */
public final class ShardWatch {
  private static final int FILLER_TRIPLES = 2_500;
  private static final int FILLER_BYTES = 400;
  private static final int SECONDS_PER_LOAD = 12;

  /** The cluster leaves its shards alone for a minute after an operator's change. */
  private static final int MOST_SECONDS = 150;

  private final Gateways gateways;
  private final Map<String, Integer> shardsByStore = new HashMap<>();
  private final List<Split> splits = new ArrayList<>();
  private long lookedMicros;

  ShardWatch(Gateways gateways) {
    this.gateways = gateways;
  }

  boolean look() throws IOException, InterruptedException {
    Gateways.Text reply = gateways.manage(gateways.choose(), "GET", "/stores", "");
    synchronized (this) {
      if (!reply.exchange().succeeded() || reply.exchange().start() < lookedMicros) {
        return false;
      }
      for (JsonNode store : new ObjectMapper().readTree(reply.body()).path("stores")) {
        int shards = store.path("shards").size();
        Integer before = shardsByStore.put(store.path("name").asText(), shards);
        if (before != null && shards > before) {
          splits.add(new Split(lookedMicros, reply.exchange().end()));
        }
      }
      lookedMicros = reply.exchange().start();
      return true;
    }
  }

  /** Loads text that no query reads, and that does not compress, until a shard has been split. */
  public void fillUntilASplit(String store, SplittableRandom seed)
      throws IOException, InterruptedException {
    SplittableRandom random = seed.split();
    int before = splits().size();
    for (int second = 0; splits().size() == before; second++) {
      if (second == MOST_SECONDS) {
        throw new IOException("no shard of " + store + " was split, though it outgrew its bound");
      }
      if (second % SECONDS_PER_LOAD == 0) {
        String filler =
            Stream.generate(() -> filler(random))
                .limit(FILLER_TRIPLES)
                .collect(Collectors.joining());
        Gateways.Request load =
            new Gateways.Request(
                "POST",
                "/load?store=" + store + "&",
                List.of("Content-Type", "application/n-triples"),
                filler);
        gateways.send(gateways.choose(), load, Exchange.DEADLINE_SECONDS, _ -> {});
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private static String filler(SplittableRandom random) {
    byte[] noise = new byte[FILLER_BYTES];
    random.nextBytes(noise);
    return "<urn:filler:%x> <urn:filler> \"%s\" .\n"
        .formatted(random.nextLong(), Base64.getEncoder().encodeToString(noise));
  }

  synchronized List<Split> splits() {
    return List.copyOf(splits);
  }
}

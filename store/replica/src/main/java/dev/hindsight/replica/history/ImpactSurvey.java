package dev.hindsight.replica.history;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Adds up what a write changed in all shards of a store. A rollback needs its state on every one,
 * so they must all give it the same {@link Impact}. For one thread at a time.
 */
public final class ImpactSurvey {
  /** A write that no replica of some shard has measured stays unsure. */
  private static final int MOST_ROUNDS_BETWEEN = 256;

  private final RollbackCheckpoints kept;
  private final PeerFiles peers;
  private final long history;
  private final Executor threads;
  private CompletableFuture<Void> running = CompletableFuture.completedFuture(null);

  /** What it last asked about, and for how many rounds that has been the same. */
  private Map<Long, Set<String>> asked = Map.of();

  private int rounds;

  ImpactSurvey(RollbackCheckpoints kept, PeerFiles peers, long history, Executor threads) {
    this.kept = kept;
    this.peers = peers;
    this.history = history;
    this.threads = threads;
  }

  /** Asks in the background while a state is unsure, ever more rarely. Call it every round. */
  void advance(List<Shard> shards) {
    if (running.isDone() && peers.level() >= Release.SECOND_LEVEL) {
      running = Blocking.run(threads, () -> run(shards));
    }
  }

  private void run(List<Shard> shards) throws IOException {
    Map<Long, Set<String>> unsure = kept.marks();
    unsure.values().removeIf(marks -> Impact.marked(marks::contains) != Impact.UNSURE);
    rounds = unsure.equals(asked) ? rounds + 1 : 1;
    asked = unsure;
    if (Integer.bitCount(rounds) != 1 && rounds % MOST_ROUNDS_BETWEEN != 0) {
      return;
    }
    Map<Long, Set<String>> open = new HashMap<>();
    unsure.forEach((commit, marks) -> open.put(commit, new HashSet<>(marks)));
    for (int i = 0; i < shards.size() && !open.isEmpty(); i++) {
      Shard shard = shards.get(i);
      for (byte[] reply :
          peers.askAll(shard.voters(), shard.id(), new ReplicaRequest.ListMarks(history))) {
        settle(open, new Decoder(reply));
      }
    }
  }

  private void settle(Map<Long, Set<String>> open, Decoder reply) throws IOException {
    for (int left = reply.count(); left > 0; left--) {
      long commit = reply.number();
      List<String> theirs = reply.list(Decoder::string);
      Set<String> known = open.get(commit);
      if (known != null) {
        known.addAll(theirs);
        Impact told = Impact.marked(theirs::contains);
        Impact impact = told == Impact.UNSURE ? Impact.ofCounts(known) : told;
        if (impact != Impact.UNSURE) {
          kept.rate(commit, impact);
          open.remove(commit);
        }
      }
    }
  }

  /** Answers {@link ReplicaRequest.ListMarks}. For any thread. */
  public CompletableFuture<byte[]> answer() {
    return Blocking.call(
        threads,
        () ->
            new Encoder()
                .list(
                    kept.marks().entrySet(),
                    (out, state) ->
                        out.number(state.getKey()).list(state.getValue(), Encoder::string))
                .toBytes());
  }
}

package dev.hindsight.copy;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Loans;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets gateways with the same scope take each other's files, so that only one of them merges.
 *
 * <p>The first holder in the list that answers builds from the replicas. Each that has the copy
 * lends it to one other at a time, so the number of holders doubles with each transfer.
 */
final class PeerCopies {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCopies.class);

  static final int BORROW = 1;

  private static final long ANSWER_MILLIS = 5_000;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * The wait for a builder that never finishes, for each holder ahead in the list. If all gave up
   * together, their extracts would swamp the replicas.
   */
  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** A silent builder may only be busy. It is waited for about as long as building would take. */
  private static final long SILENCE_NANOS_PER_BYTE = 400;

  private static final long MOST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(90);
  private static final int BUILDERS_ASKED = 3;
  private static final int OTHERS_ASKED = 2;

  /** What a gateway says to one that wants its copy. An offer follows {@code YES}. */
  enum Answer {
    NO,
    LATER,
    YES;

    Encoder encode() {
      return new Encoder().number(ordinal());
    }
  }

  private final Network network;
  private final Loans loans = new Loans();
  private final AtomicLong lentNanos = new AtomicLong(System.nanoTime() - 2 * PAUSE_NANOS);

  PeerCopies(Network network) {
    this.network = network;
  }

  /**
   * Installs another holder's files in a new folder, and gives a position that they have reached.
   * Null if this gateway should build the copy itself. It blocks.
   */
  @Nullable Position borrow(
      CopyScope scope,
      List<String> holders,
      long expectedBytes,
      Path target,
      Runnable checkCancelled)
      throws IOException {
    byte[] request = scope.encode(new Encoder().number(BORROW)).toBytes();
    List<String> builders =
        holders.subList(0, Math.clamp(holders.indexOf(network.self()), 0, BUILDERS_ASKED));
    List<String> others = new ArrayList<>(holders);
    others.remove(network.self());
    others.removeAll(builders);
    long start = System.nanoTime();
    long promisedNanos = start;
    long silenceNanos = Math.min(MOST_SILENCE_NANOS, expectedBytes * SILENCE_NANOS_PER_BYTE);
    long patienceNanos = PATIENCE_NANOS * Math.max(1, holders.indexOf(network.self()));
    for (boolean waiting = true; waiting && System.nanoTime() - start < patienceNanos; ) {
      waiting = false;
      Collections.shuffle(others);
      for (String node :
          Stream.concat(others.stream().limit(OTHERS_ASKED), builders.stream()).toList()) {
        checkCancelled.run();
        try {
          Decoder in =
              new Decoder(Fiber.await(network.call(node, Service.COPY, request, ANSWER_MILLIS)));
          Answer answer = in.oneOf(Answer.values());
          if (answer == Answer.YES) {
            Position position = Position.decode(in);
            Loans.Offer offer = Loans.Offer.decode(in.bytes());
            LentFiles.download(
                network, node, Service.COPY, offer, Files.createDirectory(target), checkCancelled);
            ShardStore.install(target, offer.manifest());
            return position;
          }
          if (answer == Answer.LATER && builders.contains(node)) {
            waiting = true;
            promisedNanos = System.nanoTime();
          }
        } catch (HindsightException failure) {
          LOG.debug("{} lent no copy: {}", node, failure.getMessage());
          Folders.delete(target);
          waiting |= builders.contains(node) && System.nanoTime() - promisedNanos < silenceNanos;
        }
      }
      Fiber.sleepNanos(waiting ? PAUSE_NANOS : 0);
    }
    return null;
  }

  /** Offers a copy's files, if no store lags in it and nobody else is reading them. It blocks. */
  byte[] lend(Copy copy) throws IOException {
    Position position = copy.positionIfCurrent();
    ShardStore store = copy.store();
    if (position == null || store == null) {
      return (copy.isStuck() ? Answer.NO : Answer.LATER).encode().toBytes();
    }
    long last = lentNanos.get();
    if (System.nanoTime() - last < PAUSE_NANOS
        || !lentNanos.compareAndSet(last, System.nanoTime())) {
      return Answer.LATER.encode().toBytes();
    }
    return position
        .encode(Answer.YES.encode())
        .bytes(loans.lend(store.checkpoint(), true).encode())
        .toBytes();
  }

  byte[] read(Decoder in) throws IOException {
    lentNanos.set(System.nanoTime());
    return LentFiles.read(loans, in);
  }

  /** Unpins the files that nobody reads any more. */
  void expire() {
    loans.expire();
  }
}

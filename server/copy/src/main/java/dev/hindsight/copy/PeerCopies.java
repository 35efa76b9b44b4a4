package dev.hindsight.copy;

import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.memory.Image;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes a copy's tables from another gateway with the same scope. Methods block. */
final class PeerCopies {
  private static final long ANSWER_MILLIS = 5_000;

  /** A busy node answers late or not at all. One that has no process fails at once. */
  private static final long QUICK_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A group's copies wear out together, and at full speed their successors would fill all its cores
   * at once. Receiving this much, and passing it on, takes about a tenth of a slow core.
   */
  private static final long LEISURELY_BYTES_PER_CORE_SECOND = 8 << 20;

  private final Network network;
  private final CopyLender copyLender;
  private final Copy copy;
  private final long mostWornBytes;
  private final BooleanSupplier canWait;
  private @Nullable Position reached;

  /**
   * @param canWait whether a copy of the same scope serves meanwhile
   */
  PeerCopies(
      Network network,
      CopyLender copyLender,
      Copy copy,
      long mostWornBytes,
      BooleanSupplier canWait) {
    this.canWait = canWait;
    this.network = network;
    this.copyLender = copyLender;
    this.copy = copy;
    this.mostWornBytes = mostWornBytes;
  }

  /**
   * Gives the copy its tables, and returns a position that they have reached. Null if this gateway
   * should build them itself.
   *
   * @param makeRoom hears how many bytes are about to come
   */
  @Nullable Position borrow(List<String> holders, long expectedBytes, LongConsumer makeRoom) {
    LenderChoice.Peers peers =
        new LenderChoice.Peers() {
          private long askedNanos;

          @Override
          public CopyLender.Answer takeFrom(String node) {
            askedNanos = Time.nanos();
            return PeerCopies.this.takeFrom(node, makeRoom);
          }

          @Override
          public boolean isDown(String node) {
            return Time.nanos() - askedNanos < QUICK_FAILURE_NANOS || network.isSilent(node);
          }
        };
    new LenderChoice(network.self(), holders, expectedBytes, peers, copy::checkOpen).borrow();
    return reached;
  }

  private void rest() {
    if (canWait.getAsBoolean()) {
      long bytesPerSecond =
          LEISURELY_BYTES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors();
      Fiber.sleepNanos(TimeUnit.SECONDS.toNanos(LentImage.CHUNK_BYTES) / bytesPerSecond);
    }
  }

  private CopyLender.Answer takeFrom(String node, LongConsumer makeRoom) {
    byte[] request =
        copy.scope().encode(new Encoder().number(CopyLender.BORROW)).fixed(mostWornBytes).toBytes();
    Decoder in = new Decoder(Fiber.await(network.call(node, Service.COPY, request, ANSWER_MILLIS)));
    CopyLender.Answer answer = in.oneOf(CopyLender.Answer.values());
    if (answer == CopyLender.Answer.YES) {
      Position position = Position.decode(in);
      RetryingCalls lender = new RetryingCalls(network, node, Service.COPY, copy::checkOpen);
      try (LentImage lent = new LentImage(lender, in.fixed());
          Image image = Image.blank(in)) {
        makeRoom.accept(image.bytes());
        IncomingImage incomingImage = new IncomingImage(copy.scope(), position, image, 0);
        copyLender.begin(incomingImage);
        lent.download(incomingImage, this::rest);
        copy.open(CompactStore.open(image));
      } catch (RuntimeException failure) {
        copyLender.end();
        throw failure;
      }
      reached = position;
    }
    return answer;
  }
}

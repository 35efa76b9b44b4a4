package dev.hindsight.copy;

import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.memory.Image;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes a copy's tables from another gateway with the same scope. Methods block. */
final class PeerCopies {
  private static final long ANSWER_MILLIS = 5_000;

  private final Network network;
  private final Lending lending;
  private final Copy copy;
  private final long mostWornBytes;
  private @Nullable Position reached;

  PeerCopies(Network network, Lending lending, Copy copy, long mostWornBytes) {
    this.network = network;
    this.lending = lending;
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
    new Borrowing(
            network.self(),
            holders,
            expectedBytes,
            node -> takeFrom(node, makeRoom),
            copy::checkOpen)
        .borrow();
    return reached;
  }

  private Lending.Answer takeFrom(String node, LongConsumer makeRoom) {
    byte[] request =
        copy.scope().encode(new Encoder().number(Lending.BORROW)).fixed(mostWornBytes).toBytes();
    Decoder in = new Decoder(Fiber.await(network.call(node, Service.COPY, request, ANSWER_MILLIS)));
    Lending.Answer answer = in.oneOf(Lending.Answer.values());
    if (answer == Lending.Answer.YES) {
      Position position = Position.decode(in);
      PatientCalls lender = new PatientCalls(network, node, Service.COPY, copy::checkOpen);
      try (LentImage lent = new LentImage(lender, in.fixed());
          Image image = Image.blank(in)) {
        makeRoom.accept(image.bytes());
        Arrival arrival = new Arrival(copy.scope(), position, image, 0);
        lending.begin(arrival);
        lent.download(arrival);
        copy.open(CompactStore.open(image));
      } catch (RuntimeException failure) {
        lending.end();
        throw failure;
      }
      reached = position;
    }
    return answer;
  }
}

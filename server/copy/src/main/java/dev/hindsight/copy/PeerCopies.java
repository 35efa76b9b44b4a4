package dev.hindsight.copy;

import dev.hindsight.copy.Lending.Answer;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import dev.hindsight.replica.Loans;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Takes the files of one copy from another gateway with the same scope. Methods block. */
final class PeerCopies implements Borrowing.Peers {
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
   * Installs the files as the copy's data, and gives a position that they have reached. Null if
   * this gateway should build the copy itself.
   */
  @Nullable Position borrow(List<String> holders, long expectedBytes) throws IOException {
    new Borrowing(network.self(), holders, expectedBytes, this, copy::checkOpen).borrow();
    return reached;
  }

  @Override
  public Answer takeFrom(String node) throws IOException {
    byte[] request =
        copy.scope().encode(new Encoder().number(Lending.BORROW)).fixed(mostWornBytes).toBytes();
    Decoder in = new Decoder(Fiber.await(network.call(node, Service.COPY, request, ANSWER_MILLIS)));
    Answer answer = in.oneOf(Answer.values());
    if (answer == Answer.YES) {
      Position position = Position.decode(in);
      install(node, position, Loans.Offer.decode(in.bytes()));
      reached = position;
    }
    return answer;
  }

  /** The files arrive apart, since a save may delete some while they are passed on. */
  private void install(String node, Position position, Loans.Offer offer) throws IOException {
    Path data = copy.folder.resolve(CopyFiles.DATA);
    Path folder = Files.createDirectory(copy.folder.resolve("borrowed-" + UUID.randomUUID()));
    Lending.Incoming incoming =
        new Lending.Incoming(copy.scope(), position, new Arrival(offer, folder), folder);
    lending.begin(incoming);
    try {
      new LentFiles(new PatientCalls(network, node, Service.COPY, copy::checkOpen))
          .download(incoming.arrival);
      Files.createDirectory(data);
      for (Path file : incoming.arrival.files) {
        Files.createLink(data.resolve(file.getFileName()), file);
      }

    } catch (IOException | RuntimeException failure) {
      lending.end();
      Folders.delete(data);
      throw failure;
    }
  }
}

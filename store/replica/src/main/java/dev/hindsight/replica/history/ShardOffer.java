package dev.hindsight.replica.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.replica.folder.Loans;
import dev.hindsight.storage.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A loan of a shard's data along with its kept states, so that those outlast a split or a move.
 *
 * @param dataFiles how many of the loan's first files are the data's own
 */
public record ShardOffer(Loans.Offer loan, int dataFiles, List<RollbackCheckpoints.Lent> kept) {
  private record Widened(Checkpoint data, List<Path> files) implements Checkpoint {
    @Override
    public long version() {
      return data.version();
    }

    @Override
    public byte[] manifest() {
      return data.manifest();
    }

    @Override
    public void close() {
      data.close();
    }
  }

  public static ShardOffer lend(
      Loans loans, Checkpoint data, boolean inRange, RollbackCheckpoints states)
      throws IOException {
    List<Path> files = new ArrayList<>(data.files());
    List<RollbackCheckpoints.Lent> kept;
    try {
      kept = states.lend(files);
    } catch (IOException | RuntimeException failure) {
      data.close();
      throw failure;
    }
    return new ShardOffer(loans.lend(new Widened(data, files), inRange), data.files().size(), kept);
  }

  public byte[] encode() {
    return new Encoder()
        .bytes(loan.encode())
        .number(dataFiles)
        .list(kept, (out, state) -> state.encode(out))
        .toBytes();
  }

  public static ShardOffer decode(byte[] reply) {
    Decoder in = new Decoder(reply);
    return new ShardOffer(
        Loans.Offer.decode(in.bytes()), in.natural(), in.list(RollbackCheckpoints.Lent::decode));
  }
}

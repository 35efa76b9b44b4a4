package dev.hindsight.ledger.keeper;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.LogRecord;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.ledger.state.LedgerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Logs whose entries are filled with commands that do nothing. */
final class SampleLogs {
  private SampleLogs() {}

  /** Each names the stores of a mask, and marks the one before it. */
  static List<Entry> entries(long era, long from, long through, long stores) {
    return LongStream.rangeClosed(from, through)
        .mapToObj(
            index ->
                new Entry(
                    new Position(era, index, 1),
                    new Proposal(index, index - 1, 0, stores, false, ticks())))
        .toList();
  }

  private static byte[] ticks() {
    Encoder commands = new Encoder();
    while (commands.size() < 200) {
      Codec.command(commands, new Command.Tick());
    }
    return commands.toBytes();
  }

  static List<byte[]> records(List<Entry> entries) {
    return entries.stream().map(entry -> new LogRecord.Logged(entry).toBytes()).toList();
  }

  /** Its state is filler of a fixed size, which cannot be replayed. */
  static List<byte[]> image(Ancestry ancestry, List<List<Entry>> eras) {
    return image(ancestry, eras, new byte[1_000]);
  }

  /** Its state is that of an empty ledger. */
  static List<byte[]> replayableImage(Ancestry ancestry, List<List<Entry>> eras) {
    Encoder state = new Encoder();
    new LedgerState(Layout.EMPTY).encode(state);
    return image(ancestry, eras, state.toBytes());
  }

  private static List<byte[]> image(Ancestry ancestry, List<List<Entry>> eras, byte[] state) {
    LogOutline outline = LogOutline.EMPTY.renamed(ancestry);
    for (Entry entry : eras.stream().flatMap(List::stream).toList()) {
      outline = outline.then(entry);
    }
    return List.of(new LogRecord.State(state).toBytes(), new LogRecord.Seam(outline).toBytes());
  }

  /** Deletes a file, cuts it short, or changes one of its bytes before the zeros at its end. */
  static void damage(Path file, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at =
        random.nextInt(
            IntStream.range(0, bytes.length).filter(i -> bytes[i] != 0).max().orElseThrow());
    bytes[at]++;
    switch (random.nextInt(5)) {
      case 0 -> Files.delete(file);
      case 1, 2 -> Files.write(file, Arrays.copyOf(bytes, at));
      default -> Files.write(file, bytes);
    }
  }
}

package dev.hindsight.bench.shape;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.shape.Evaluator.Outcome;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what the models have answered, which is nearly all the work of preparing a run. A file
 * carries that to later runs and other machines. Any thread may call.
 */
public final class Outcomes {
  private static final long MARK = Fingerprint.hash("hindsight bench outcomes, format 1");

  private final Map<Long, Optional<Outcome>> known = new ConcurrentHashMap<>();
  private int stored;

  /** As {@link Evaluator#answer}. */
  public @Nullable Outcome answer(Graph graph, boolean withBulk, Shape shape, long[] row) {
    return answer(
        graph,
        withBulk + QueryText.of(graph, shape, row),
        () -> Evaluator.answer(graph, withBulk, shape, row));
  }

  /** What a model gives for the query with this text. */
  public @Nullable Outcome answer(Graph graph, String text, Supplier<@Nullable Outcome> model) {
    long key = Dice.roll(graph.identity(), Fingerprint.hash(text));
    Optional<Outcome> outcome = known.get(key);
    if (outcome == null) {
      outcome = Optional.ofNullable(model.get());
      known.put(key, outcome);
    }
    return outcome.orElse(null);
  }

  /** Makes something with the answers that a file has, and adds to it those that it lacked. */
  public <T> T using(Path file, Supplier<T> maker) throws IOException {
    read(file);
    T made = maker.get();
    write(file);
    clear();
    return made;
  }

  /** Forgets all, to free the memory. */
  private void clear() {
    known.clear();
    stored = 0;
  }

  /** Adds those of a file, if it is there. */
  private void read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return;
    }
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (in.readLong() != MARK) {
        throw new EOFException();
      }
      for (int left = in.readInt(); left > 0; left--) {
        known.put(in.readLong(), in.readBoolean() ? Optional.of(outcome(in)) : Optional.empty());
      }
    } catch (EOFException cut) {
      throw new IOException(file + " is not a whole file of prepared answers", cut);
    }
    stored = known.size();
  }

  private static Outcome outcome(DataInputStream in) throws IOException {
    Answer answer = new Answer(in.readInt(), in.readLong(), in.readLong());
    return new Outcome(answer, in.readInt(), in.readInt());
  }

  /** Replaces the file in one step, unless it has them all. */
  private void write(Path file) throws IOException {
    if (known.size() == stored) {
      return;
    }
    List<Map.Entry<Long, Optional<Outcome>>> all = List.copyOf(known.entrySet());
    Path draft = Files.createTempFile(file.toAbsolutePath().resolveSibling("."), "answers", null);
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)))) {
      out.writeLong(MARK);
      out.writeInt(all.size());
      for (Map.Entry<Long, Optional<Outcome>> entry : all) {
        Outcome outcome = entry.getValue().orElse(null);
        out.writeLong(entry.getKey());
        out.writeBoolean(outcome != null);
        if (outcome != null) {
          out.writeInt(outcome.answer().rows());
          out.writeLong(outcome.answer().bag());
          out.writeLong(outcome.answer().sequence());
          out.writeInt(outcome.entries());
          out.writeInt(outcome.jsonBytes());
        }
      }
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    stored = all.size();
  }
}

package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.compact.memory.Helper;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedBuildTest {
  private static final int CHUNK_ROWS = 4096;

  private final Random random = new Random(Long.getLong("seed", 1));
  private final Set<Integer> kindsAnswered = ConcurrentHashMap.newKeySet();

  /** The builder hides a helper's failures, by doing those tasks itself. */
  private final AtomicInteger unanswered = new AtomicInteger();

  /** It fails for good after so many answers. */
  private final class Other implements Helper, AutoCloseable {
    final BuildAssistant assistant;
    final AtomicInteger left;

    Other(List<Part> parts, int answers) {
      assistant = new BuildAssistant(parts, () -> {}, () -> {});
      left = new AtomicInteger(answers);
    }

    @Override
    public int threads() {
      return left.get() < 0 ? 0 : 2;
    }

    @Override
    public byte[] ask(byte[] request) {
      if (left.decrementAndGet() < 0) {
        throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "it has died");
      }
      unanswered.incrementAndGet();
      byte[] answer = assistant.answer(new Decoder(request));
      unanswered.decrementAndGet();
      kindsAnswered.add(new Decoder(request).natural());
      return answer;
    }

    @Override
    public void close() {
      assistant.close();
    }
  }

  private Quad draw(int store) {
    int number = random.nextInt(1_000_000);
    return new Quad(
        Term.iri("urn:s" + random.nextInt(200_000)),
        Term.iri("urn:p" + Integer.numberOfTrailingZeros(random.nextInt() | 8)),
        number % 2 == 0 ? Term.iri("urn:s" + number % 50) : Term.string("text " + number),
        Term.iri("urn:g" + store + "/" + (number % 7 == 0 ? number % 500 : 0)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void holdsEveryQuadWhoeverDoesATaskAndWheneverAHelperDies(int answers, @TempDir Path folder)
      throws IOException {
    Set<Quad> model = new HashSet<>();
    try (Segments segments = new Segments(folder)) {
      for (int store = 0; store < 4; store++) {
        int own = store % 3;
        List<Quad> quads = Stream.generate(() -> draw(own)).limit(60_000).toList();
        model.addAll(quads);
        segments.add(own, quads, false);
      }
      try (Other sound = new Other(segments.parts, Integer.MAX_VALUE);
          Other dying = new Other(segments.parts, answers);
          CompactStore store =
              CompactStore.build(
                  segments.parts,
                  new Workers(1, 0, 0, List.of(sound, dying), () -> {}),
                  CHUNK_ROWS);
          ShardView view = store.view(0, -1)) {
        assertEquals(model, Set.copyOf(new Reads(view).all()));
        Term small = Term.iri("urn:g1/7");
        assertEquals(
            model.stream().filter(quad -> quad.graph().equals(small)).collect(Collectors.toSet()),
            Set.copyOf(quadsIn(view, small)));
        assertEquals(BuildAssistant.SLICE + 1, kindsAnswered.size());
        assertEquals(0, unanswered.get());
      }
    }
  }

  private static List<Quad> quadsIn(ShardView view, Term graph) {
    Reads reads = new Reads(view);
    ShardView.Cursor cursor = view.cursor();
    cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, new int[] {reads.id(graph)});
    return reads.rest(cursor, true, 1000);
  }
}

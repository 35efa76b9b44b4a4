package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.text.Clause;
import dev.hindsight.text.index.SearchBudget;
import dev.hindsight.text.index.Searchable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextIndexHostTest {
  private static final Term LABEL = Term.iri("urn:label");
  private static final long FIRST_STORE = 1;
  private static final long ALL = -1;
  private static final SearchBudget FREE =
      new SearchBudget() {
        @Override
        public void pause() {}

        @Override
        public void reserve(long bytes) {}
      };

  @TempDir Path folder;
  private int labels;

  /** A search's time follows from its candidates, so they must tell nothing of hidden stores. */
  @Test
  void aReaderGetsNoCandidatesFromStoresThatItMayNotRead() throws IOException {
    try (Segments first =
            new Segments(folder)
                .add(0, labelled(0, "other", 5000), false)
                .add(0, labelled(0, "mg tablet", 3), false)
                .add(1, labelled(1, "mg tablet", 400), false);
        CompactStore store = CompactStore.build(first.parts, Workers.CALLER)) {
      buildIndex(store, FIRST_STORE);
      buildIndex(store, ALL);
      assertEquals(3, candidates(store, FIRST_STORE));
      assertEquals(403, candidates(store, ALL));

      for (int id = 0; id < 2; id++) {
        store.apply(id, ShardChange.of(List.of(), List.of(), labelled(id, "mg tablet", 10)), null);
        try (Segments more = new Segments(folder).add(id, labelled(id, "mg tablet", 600), false)) {
          store.apply(id, ShardChange.NONE, store.stage(more.parts, Workers.CALLER));
        }
      }
      assertEquals(613, candidates(store, FIRST_STORE));
      assertEquals(1623, candidates(store, ALL));
    }
  }

  @Test
  void aStoreThatIsOpenedAgainHasItsIndexes() throws IOException {
    try (Segments first = new Segments(folder).add(0, labelled(0, "mg tablet", 400), false);
        CompactStore store = CompactStore.build(first.parts, Workers.CALLER)) {
      buildIndex(store, ALL);
      store.save(folder.resolve("saved"));
    }
    try (CompactStore opened = CompactStore.open(folder.resolve("saved"))) {
      assertEquals(1, opened.text().indexes().totals().ready());
    }
  }

  private List<Quad> labelled(int store, String words, int count) {
    Term graph = Term.iri("urn:g" + store);
    return IntStream.range(0, count)
        .mapToObj(_ -> Term.string(words + " " + labels++))
        .map(label -> new Quad(Term.iri("urn:s"), LABEL, label, graph))
        .toList();
  }

  private void buildIndex(CompactStore store, long stores) {
    store.text().expectSearches(new TextIndexHost.Indexed(LABEL, stores));
    store.text().indexes().review(Long.MAX_VALUE, folder.resolve("text"), Runnable::run).join();
  }

  private static long candidates(CompactStore store, long stores) {
    try (ShardView view = store.view(store.appliedVersion(), stores)) {
      return ((Searchable) view)
          .textIndex(new Reads(view).id(LABEL))
          .candidates(new Clause.Phrase(List.of("tablet", "mg")), false, FREE)
          .most();
    }
  }
}

package dev.hindsight.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LegacyCatalogTest {
  private static final GraphHomes.Claim CLAIM =
      new GraphHomes.Claim(GraphPrefix.parse("http://x/"), 1);

  @Test
  void literalsAmongGraphsBecomeOperations() {
    List<CommitRecord.GraphHome> entries =
        Stream.of(
                Term.iri("urn:g"),
                Term.TRUE,
                Term.FALSE,
                Term.integer(0),
                Term.integer(1),
                Term.integer(2),
                Term.string("http://x/"))
            .map(term -> new CommitRecord.GraphHome(term, 1))
            .toList();
    Encoder old = new Encoder();
    new CommitRecord(new WriteId(0, 0, 0), new int[0], entries, List.of(), 0).encode(old);

    Encoder typed = new Encoder();
    LegacyCatalog.record(new Decoder(old.toBytes())).encode(typed);
    CommitRecord record = CommitRecord.decode(new Decoder(typed.toBytes()));

    assertEquals(entries.subList(0, 1), record.graphs());
    assertEquals(
        List.of(
            new StoreOperation.Empty(1),
            new StoreOperation.Survey(1),
            new StoreOperation.RelyOnHomes(1),
            new StoreOperation.RelyOnDrop(1),
            new StoreOperation.Tidy(1),
            CLAIM),
        record.operations());
  }

  @Test
  void stateLeavesTheSettingsButStillCountsAmongThem() {
    Catalog replayed =
        LegacyCatalog.withSettings(
            Catalog.of(Layout.EMPTY),
            List.of(
                new Change.Setting("history/v1", "first"),
                new Change.Setting("emptied/v1/1", "7"),
                new Change.Setting("emptied/v1/2", "8"),
                new Change.Setting("tidy/v1/1", "true"),
                new Change.Setting("released/v1/1/http://x/", "7"),
                new Change.Setting("mirror/v1/a=b", "mirrored"),
                new Change.Setting("other", "kept")));
    assertEquals(7, LegacyCatalog.countSettings(replayed));

    LegacyGap gap = new LegacyGap(2, 4, true);
    Encoder out = new Encoder();
    LegacyCatalog.upgraded(replayed, List.of(List.of(gap))).encode(out);
    Catalog catalog = Catalog.decode(new Decoder(out.toBytes()));

    assertEquals(Map.of("other", "kept"), catalog.settings());
    assertEquals("first", catalog.origin());
    assertEquals(7, catalog.emptiedVersion(1));
    assertEquals(List.of(2), Stream.of(0, 1, 2).filter(catalog::mayHoldStrays).toList());
    assertEquals(List.of(CLAIM), catalog.releasedAfter(1, 6));
    assertEquals(List.of(), catalog.releasedAfter(1, 7));
    assertEquals(List.of(new Mirror("a", "b")), catalog.mirrors());
    assertEquals(List.of(gap), catalog.gapsAround(0, 3));
  }
}

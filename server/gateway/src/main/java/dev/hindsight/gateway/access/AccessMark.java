package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Waivers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's own note of when it last saw the settings change. A revocation may have been noted by
 * one store alone, so once a store is waived only this can show that the ledger has lost it.
 */
final class AccessMark {

  private static final Logger LOG = LoggerFactory.getLogger(AccessMark.class);
  private static final SealedFile FILE = new SealedFile("hindsight-access-mark", 1);

  private final Path file;
  private final LedgerClient ledger;

  /** What an earlier run noted, until a catalog has passed. The ledger's client guards the rest. */
  private volatile Mark earlier = Mark.NONE;

  private Map<String, String> noted = Map.of();
  private long notedAt = -1;

  AccessMark(Path file, LedgerClient ledger) {
    this.file = file;
    this.ledger = ledger;
    try {
      earlier = Files.exists(file) ? Mark.decode(FILE.read(file)) : Mark.NONE;
    } catch (IOException damaged) {
      LOG.warn("It is written anew: {}", damaged.toString());
    }
  }

  /** Refuses a catalog that lacks what was noted, and stops the ledger until it is rebuilt. */
  void check(Catalog catalog) {
    Mark mark = earlier;
    if (mark.equals(Mark.NONE)) {
      return;
    }
    if (Waivers.in(catalog) != 0 && !Eras.of(catalog).includes(mark, catalog.version())) {
      ledger.submit(new Command.Objection("a gateway", new Testimony(0, mark)));
      throw new HindsightException(
          ErrorCode.LEDGER_UNREACHABLE,
          "the ledger has lost changes that this gateway has seen, and needs a rebuild");
    }
    earlier = Mark.NONE;
  }

  /**
   * It blocks if the settings have changed. They may be equal and yet have changed, as when a token
   * was made and revoked, so only the same object shows that they have not.
   */
  @SuppressWarnings("ReferenceEquality")
  synchronized void note(Catalog catalog) {
    check(catalog);
    if (catalog.version() > notedAt && catalog.settings() != noted) {
      try {
        FILE.write(file, new Mark(Eras.of(catalog).current(), catalog.version())::encode);
        noted = catalog.settings();
        notedAt = catalog.version();
      } catch (IOException failure) {
        LOG.warn("Cannot write {}: {}", file, failure.toString());
      }
    }
  }
}

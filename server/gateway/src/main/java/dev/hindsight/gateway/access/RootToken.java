package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.RootHashes;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This gateway's root token. It is among the ledger's {@link RootHashes} before the gateway is
 * ready or grants it anything but monitoring, so that ending root needs neither the gateway nor its
 * folder.
 */
final class RootToken {
  private final LedgerClient ledger;
  private final String hash;
  private final RootRevocation revocation;
  private final RootTerm term;
  private @Nullable CompletableFuture<Catalog> noting;

  /** The folder is the gateway's own. */
  RootToken(LedgerClient ledger, String hash, Path folder) {
    this.ledger = ledger;
    this.hash = hash;
    revocation = new RootRevocation(folder.resolve("revoked-root"), hash);
    term = new RootTerm(folder.resolve("root-term"), hash);
  }

  /** The settings that end these root tokens. */
  static Stream<Change.Setting> ending(Stream<String> hashes) {
    return Stream.concat(Stream.of(RootTerm.next()), hashes.distinct().map(RootHashes::revoking));
  }

  boolean has(String otherHash) {
    return hash.equals(otherHash);
  }

  /** Tells the ledger of the token, and the folder of its end. It blocks. */
  void heard(Catalog catalog) {
    if (!isNoted(catalog)) {
      // If that fails, the next news repeats it.
      var _ = note(catalog);
    }
    if (isRevoked(catalog)) {
      revocation.note();
    }
  }

  /** Whether the ledger knows of the token all that this gateway does. */
  boolean isNoted(Catalog catalog) {
    return RootHashes.isRevoked(hash, catalog)
        || (RootHashes.isIssued(hash, catalog) && !term.isOver(catalog));
  }

  /** Gives a later catalog, which says whether the note was taken. */
  private synchronized CompletableFuture<Catalog> note(Catalog catalog) {
    Catalog latest = ledger.latest();
    if (latest != null && isNoted(latest)) {
      return CompletableFuture.completedFuture(latest);
    }
    if (noting == null || noting.isDone()) {
      noting =
          ledger
              .amend(term.isOver(catalog) ? RootHashes.revoking(hash) : RootHashes.issuing(hash))
              .handle((_, _) -> true)
              .thenCompose(_ -> ledger.snapshot());
    }
    return noting;
  }

  /** Refuses the token unless it holds at a snapshot. It waits, the first time. */
  void require(Catalog catalog) {
    Catalog known = isNoted(catalog) || isRevoked(catalog) ? catalog : Fiber.await(note(catalog));
    refuseIf(isRevoked(known));
    if (!isNoted(known)) {
      throw new HindsightException(
          ErrorCode.LEDGER_UNREACHABLE, "the ledger has yet to note this gateway's root token");
    }
  }

  /** The same without the ledger, by what this gateway has last heard. */
  void requireAsLastKnown() {
    Catalog latest = ledger.latest();
    refuseIf(latest == null ? revocation.isNoted() : isRevoked(latest));
  }

  /** The settings that end it, and every other that a snapshot has. */
  Stream<Change.Setting> endingAll(Catalog catalog) {
    return ending(Stream.concat(Stream.of(hash), RootHashes.inForce(catalog)));
  }

  private boolean isRevoked(Catalog catalog) {
    return RootHashes.isRevoked(hash, catalog) || term.isOver(catalog);
  }

  private static void refuseIf(boolean revoked) {
    if (revoked) {
      throw Callers.unauthenticated("the root token was revoked");
    }
  }
}

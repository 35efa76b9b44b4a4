package dev.hindsight.gateway.changes;

import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.ledger.VersionSpan;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves {@code missed-by}, which asks only for the quads that some later writes would have removed
 * had they found them, and {@code put-back}. The digests stay in the gateway, since they may tell
 * of hidden stores. So may a match with one, so a reader is not told what a write would have
 * removed if that could reach a store which it may not read.
 */
final class MissedQuads {

  private MissedQuads() {}

  /** Narrows an answer if its request asks for that, and says whether it may still have quads. */
  static boolean narrow(
      Call call,
      LedgerClient ledger,
      Range range,
      PatchAnswer answer,
      MemoryAccount.Holding memory) {
    Exchange exchange = call.exchange();
    boolean putBack = exchange.parameters().flag("put-back");
    List<VersionSpan> spans =
        putBack
            ? List.of(new VersionSpan(range.since(), range.through()))
            : exchange.parameters().all("missed-by").stream().map(VersionSpan::parse).toList();
    if (spans.isEmpty()) {
      return true;
    }
    List<UnplacedDeletes> parts = new ArrayList<>();
    long lastUnknown = 0;
    long hidden =
        putBack
            ? 0
            : range.catalog().layout().stores().stream().mapToLong(Store::mask).sum()
                & ~call.rights().read();
    for (VersionSpan span : spans) {
      requireFitting(range, span, putBack);
      UnplacedDeletes.Recalled part =
          recall(exchange, ledger, range, span).hiding(hidden, span.through());
      memory.add(2 * part.known().stream().mapToLong(UnplacedDeletes::bytes).sum());
      parts.addAll(part.known());
      lastUnknown = Math.max(lastUnknown, part.lastUnknown());
      long beforeUpgrade = range.catalog().lastVersionBelow(UnplacedDeletes.LEVEL);
      if (beforeUpgrade > span.after()) {
        lastUnknown = Math.max(lastUnknown, Math.min(beforeUpgrade, span.through()));
      }
    }

    if (lastUnknown > 0) {
      answer.header("unrecorded", Long.toString(lastUnknown));
    }
    UnplacedDeletes all =
        Fiber.offload(
            parts.stream().mapToInt(part -> part.digests().length).sum(),
            () -> UnplacedDeletes.union(parts));
    answer.keepOnly(putBack ? all::isPutBack : all::cover);
    return !all.isEmpty();
  }

  private static void requireFitting(Range range, VersionSpan span, boolean putBack) {
    if ((putBack ? span.through() != span.after() + 1 : span.after() < range.through())
        || span.isEmpty()
        || span.through() > range.catalog().version()
        || Long.bitCount(range.stores()) != 1) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          putBack
              ? "'put-back' needs a store, and one version"
              : "'missed-by' needs a store, and versions after 'until'");
    }
  }

  private static UnplacedDeletes.Recalled recall(
      Exchange exchange, LedgerClient ledger, Range range, VersionSpan span) {
    return range.catalog().level() < UnplacedDeletes.LEVEL
        ? new UnplacedDeletes.Recalled(List.of(), span.through())
        : exchange.await(
            ledger.unplacedDeletes(
                range.catalog().timeline().name(),
                Long.numberOfTrailingZeros(range.stores()),
                span.after(),
                span.through()));
  }
}

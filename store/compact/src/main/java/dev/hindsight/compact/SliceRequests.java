package dev.hindsight.compact;

import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Helper;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.core.Encoder;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Has one helper's {@link BuildAssistant} write slices. Each part's ids are sent before the first
 * slice that needs them. For any thread.
 */
final class SliceRequests {
  private static final int PAGES_PER_REQUEST = 16;

  private final Helper helper;
  private final List<NumberedPart> parts;
  private final Tables tables;

  // Under the lock.
  private final BitSet held = new BitSet();
  private boolean begun;

  SliceRequests(Helper helper, List<NumberedPart> parts, Tables tables) {
    this.helper = helper;
    this.parts = parts;
    this.tables = tables;
  }

  /**
   * Gives the slice's chunks, and then its rows for the table of graphs. It blocks.
   *
   * @param isDone whether no slice needs a part any more, so that the helper may free its ids
   */
  byte[] ask(SliceMerge.Slice slice, IntPredicate isDone) {
    Encoder request = new Encoder().number(BuildAssistant.SLICE).ints(prepare(slice, isDone));
    return helper.ask(slice.encode(request.number(tables.chunkRows)).toBytes());
  }

  /** Returns the parts to be freed. */
  private synchronized int[] prepare(SliceMerge.Slice slice, IntPredicate isDone) {
    if (!begun) {
      helper.ask(new Encoder().number(BuildAssistant.SOURCES).followedBy(tables.sources.encode(0)));
      begun = true;
    }
    for (SliceMerge.Share share : slice.shares()) {
      if (!held.get(share.part())) {
        send(share.part());
        held.set(share.part());
      }
    }
    int[] done = held.stream().filter(isDone).toArray();
    for (int part : done) {
      held.clear(part);
    }
    return done;
  }

  private void send(int number) {
    NumberedPart part = parts.get(number);
    List<Blob> pages = part.ids().pages();
    for (int from = 0; from < pages.size(); from += PAGES_PER_REQUEST) {
      Encoder request = new Encoder().number(BuildAssistant.IDS).number(number).bool(from == 0);
      if (from == 0) {
        request.number(part.quads().termCount());
        request.ints(part.sources()).bytes(part.listed().toByteArray());
      }
      request.list(
          pages.subList(from, Math.min(pages.size(), from + PAGES_PER_REQUEST)),
          (out, page) -> page.encode(out));
      helper.ask(request.toBytes());
    }
  }
}

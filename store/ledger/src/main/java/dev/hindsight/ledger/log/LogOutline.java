package dev.hindsight.ledger.log;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * All that is needed to compare one log with another.
 *
 * @param settled the highest index that it marks
 * @param namings by store, the index of the last entry that names it
 */
public record LogOutline(Ancestry ancestry, Lineage lineage, long settled, List<Long> namings) {
  public static final LogOutline EMPTY =
      new LogOutline(Ancestry.FIRST, Lineage.EMPTY, 0, Collections.nCopies(Store.MAX_STORES, 0L));

  public Position last() {
    return lineage.last();
  }

  public Position lastSettled() {
    return lineage.at(settled);
  }

  public boolean lacksSettledOf(LogOutline other) {
    return other.lastSettled().era() != 0 && !lineage.contains(other.lastSettled());
  }

  /** See {@link FirstEra}. It is unknown until that era has settled, since it may be given up. */
  public long firstEra() {
    if (lastSettled().era() == 0) {
      return FirstEra.UNKNOWN;
    }
    long first =
        lineage.ends().mapToLong(Position::era).filter(era -> era != 0).findFirst().orElseThrow();
    boolean forced = first == ancestry.name() || ancestry.replaced().contains(first);
    return forced ? FirstEra.UNKNOWN : first;
  }

  public LogOutline then(Entry entry) {
    if (entry.index() != last().index() + 1) {
      throw Decoder.malformed("entry " + entry.position() + " does not follow " + last());
    }
    List<Long> named = new ArrayList<>(namings);
    Long index = entry.index();
    for (long rest = entry.content().stores(); rest != 0; rest &= rest - 1) {
      named.set(Long.numberOfTrailingZeros(rest), index);
    }
    return new LogOutline(
        ancestry,
        lineage.then(entry.position()),
        Math.max(settled, entry.content().settled()),
        named);
  }

  public LogOutline renamed(Ancestry other) {
    return new LogOutline(other, lineage, settled, namings);
  }

  /**
   * The entry for whose sake a store must be fenced if its keeper leaves this log for another. From
   * one history to the next that is any which names it, since the keeper may not have heard that it
   * settled. Within a history no settled entry is ever lost, unless too many disks were.
   *
   * @param heard whether a majority of the store's keepers were heard without this one. A write is
   *     acknowledged only once a majority have its mark, so then only marked entries count
   */
  public Optional<Position> lostIn(LogOutline next, int store, boolean heard) {
    long named = heard ? Math.min(settled, namings.get(store)) : namings.get(store);
    long index = next.ancestry.name() == ancestry.name() ? settled : named;
    return Optional.of(lineage.at(index))
        .filter(position -> position.era() != 0 && !next.lineage.contains(position));
  }

  public Encoder encode(Encoder out) {
    return lineage.encode(ancestry.encode(out)).number(settled).list(namings, Encoder::number);
  }

  public static LogOutline decode(Decoder in) {
    return new LogOutline(
        Ancestry.decode(in), Lineage.decode(in), in.number(), in.list(Decoder::number));
  }
}

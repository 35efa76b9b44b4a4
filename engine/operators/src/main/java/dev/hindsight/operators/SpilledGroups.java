package dev.hindsight.operators;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.functions.Accumulator;
import dev.hindsight.functions.Merger;
import dev.hindsight.operators.spill.ExternalSort;
import java.util.Arrays;
import java.util.List;

/**
 * The groups that did not fit in memory. A record's key is a group's terms, an aggregate's number
 * and, if that is DISTINCT, one of its values. So the sort brings together all parts of one result.
 */
final class SpilledGroups implements AutoCloseable {
  private static final byte[] NOTHING = {};

  private final Run run;
  private final int[] keys;
  private final List<Aggregate> aggregates;
  private final ExternalSort sort;
  private final Encoder key = new Encoder();
  private int encodedGroup;
  private byte[] groupTerms = NOTHING;
  private long records;

  SpilledGroups(Run run, int[] keys, List<Aggregate> aggregates) {
    this.run = run;
    this.keys = keys;
    this.aggregates = aggregates;
    sort = run.externalSort();
  }

  /** Returns how many records that made. */
  long add(TupleSet groups, Accumulator[] accumulators) {
    long before = records;
    encodedGroup = -1;
    for (int group = 0; accumulators.length == 0 && group < groups.size(); group++) {
      add(groups, group, 0, NOTHING, NOTHING);
    }
    for (int i = 0; i < accumulators.length; i++) {
      int aggregate = i;
      accumulators[i].drain(
          run, groups.size(), (group, value, state) -> add(groups, group, aggregate, value, state));
    }
    return records - before;
  }

  private void add(TupleSet groups, int group, int aggregate, byte[] value, byte[] state) {
    if (group != encodedGroup) {
      encodedGroup = group;
      groupTerms = TermRows.encode(run, groups, keys.length, group);
    }
    run.spend(TermRows.EFFORT);
    records++;
    key.clear();
    key.bytes(groupTerms).number(aggregate).bytes(value);
    sort.add(key.toBytes(), state);
  }

  /** Pushes a row for each group, and says whether more would be wanted. */
  boolean pushTo(TermRows rows) {
    Slice own = new Slice();
    byte[][] record = sort.next();
    while (record != null) {
      byte[] group = new Decoder(record[0]).bytes();
      List<Merger> mergers = aggregates.stream().map(Merger::new).toList();
      for (; record != null; record = sort.next()) {
        Decoder in = new Decoder(record[0]);
        in.slice(own);
        if (!Arrays.equals(own.array(), own.offset(), own.end(), group, 0, group.length)) {
          break;
        }
        if (!mergers.isEmpty()) {
          mergers.get(in.natural()).add(in.bytes(), record[1]);
        }
        run.spend(TermRows.EFFORT);
        long bytes = 0;
        for (int i = 0; i < mergers.size(); i++) {
          bytes += mergers.get(i).bytesUsed();
        }
        if (bytes > 0) {
          run.checkRoomFor(bytes);
        }
      }
      rows.setAll(keys, group);
      for (int i = 0; i < mergers.size(); i++) {
        Term result = mergers.get(i).result();
        if (result != null) {
          rows.set(aggregates.get(i).slot(), result.bytes(), 0, result.bytes().length);
        }
      }
      if (!rows.endRow()) {
        return false;
      }
    }
    return rows.flush();
  }

  @Override
  public void close() {
    sort.close();
  }
}

package dev.hindsight.operators.fragment;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.function.IntFunction;

/**
 * What a gateway asks of {@link FragmentService}. Each is answered by a {@link Page}.
 *
 * <pre>
 * OPEN   header, fragment, dataset,
 *        the fragment's parameters, key count, keys (as columns if the fragment says so, and
 *        else a term or no bytes for each key slot)
 * NEXT   cursor, rows wanted
 * CLOSE  cursor
 * </pre>
 */
public final class FragmentRequests {
  enum Kind {
    OPEN,
    NEXT,
    CLOSE
  }

  private static final int WANTS_FOOTPRINT = 1;
  private static final int HAS_COMPUTED_MUCH = 2;

  private FragmentRequests() {}

  /**
   * What an OPEN says before its fragment.
   *
   * @param shard its id, or the number of a part whose tables stand for several
   * @param history the name of the one that the version is of
   * @param quietEntries a pattern with more matches ends the page, and is announced before it is
   *     read
   * @param footprint whether to report what the fragment read
   * @param computedMuch whether the query is no longer a light one. It needs cluster level 4
   * @param longClient 0, unless the query has computed for long. Its work then gives way, and takes
   *     turns by this number of its client
   */
  public record Header(
      int shard,
      long history,
      long version,
      long lastCommit,
      int pageRows,
      long quietEntries,
      long millisLeft,
      long nowMillis,
      boolean footprint,
      boolean computedMuch,
      int longClient) {
    /** Reads what follows the kind of request. */
    public static Header read(Decoder in) {
      int shard = in.natural();
      long history = in.number();
      long version = in.number();
      long lastCommit = in.number();
      int pageRows = in.natural();
      long quietEntries = in.bool() ? in.number() : Long.MAX_VALUE;
      long millisLeft = in.number();
      long nowMillis = in.number();
      int flags = in.below(2 * HAS_COMPUTED_MUCH);
      return new Header(
          shard,
          history,
          version,
          lastCommit,
          pageRows,
          quietEntries,
          millisLeft,
          nowMillis,
          (flags & WANTS_FOOTPRINT) != 0,
          (flags & HAS_COMPUTED_MUCH) != 0,
          in.natural());
    }

    /** Writes the kind of request, and then this. */
    public Encoder write(Encoder out) {
      out.number(Kind.OPEN.ordinal()).number(shard);
      out.number(history).number(version).number(lastCommit);
      out.number(pageRows).bool(quietEntries != Long.MAX_VALUE);
      if (quietEntries != Long.MAX_VALUE) {
        out.number(quietEntries);
      }
      out.number(Math.max(0, millisLeft)).number(nowMillis);
      out.number((footprint ? WANTS_FOOTPRINT : 0) | (computedMuch ? HAS_COMPUTED_MUCH : 0));
      return out.number(longClient);
    }
  }

  /** Writes an OPEN up to its key count. */
  public static void open(
      Encoder out,
      Header header,
      Fragment fragment,
      byte[] fragmentBytes,
      Dataset dataset,
      IntFunction<Term> parameters) {
    header.write(out);
    out.raw(fragmentBytes, 0, fragmentBytes.length);
    dataset.encode(out);
    for (int index : fragment.parameters()) {
      out.term(parameters.apply(index));
    }
  }

  /** An OPEN like another, for a shard. */
  public static byte[] readdressed(byte[] open, int shard, long lastCommit, long millisLeft) {
    Decoder in = new Decoder(open);
    in.natural();
    Header was = Header.read(in);
    Header header =
        new Header(
            shard,
            was.history,
            was.version,
            lastCommit,
            was.pageRows,
            was.quietEntries,
            millisLeft,
            was.nowMillis,
            was.footprint,
            was.computedMuch,
            was.longClient);
    int rest = was.write(new Encoder()).size();
    return header.write(new Encoder()).raw(open, rest, open.length - rest).toBytes();
  }

  public static byte[] next(long cursor, int pageRows) {
    return new Encoder().number(Kind.NEXT.ordinal()).fixed(cursor).number(pageRows).toBytes();
  }

  public static byte[] close(long cursor) {
    return new Encoder().number(Kind.CLOSE.ordinal()).fixed(cursor).toBytes();
  }
}

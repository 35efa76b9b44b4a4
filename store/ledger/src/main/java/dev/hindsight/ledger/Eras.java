package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The identity of a ledger's history. Whenever commits may have been lost, at a cold start or by an
 * operator's command, an era with a random name begins. So two histories share no name past the
 * point where they part. It is a setting of the catalog. Immutable.
 */
public final class Eras {
  /**
   * An operator's command, or a cold start that misses a replica, skips this many versions, past
   * any that were lost unseen.
   */
  public static final long GAP = 1_000_000_000;

  /**
   * A write commits within fewer versions of its beginning. A rebuild's new version for it differs
   * from its first by a multiple of this, so a later rebuild can tell the first.
   */
  public static final long STRIDE = 1 << 20;

  private static final String KEY = "eras/v1";
  private static final int REMEMBERED = 256;

  /**
   * {@code after} is the last version of the era before. A cold start that skips lists its era
   * again, after the versions that it skipped.
   */
  private record Era(long name, long after) {}

  private static volatile Eras lastParsed = new Eras("");

  private final String text;
  private final List<Era> eras = new ArrayList<>();

  private Eras(String text) {
    this.text = text;
    for (Decoder in = new Decoder(Base64.getDecoder().decode(text)); in.hasMore(); ) {
      eras.add(new Era(in.fixed(), in.number()));
    }
  }

  /** Whether a version is at or after another, with no skip between them. */
  public static boolean follows(long version, long earlier) {
    return version >= earlier && version - earlier < GAP / 4;
  }

  /** Whether a version or an epoch lies past another, with an operator's command between them. */
  public static boolean skips(long later, long earlier) {
    return later > earlier && !follows(later, earlier);
  }

  public static Eras of(Catalog catalog) {
    return parse(catalog.settings().getOrDefault(KEY, ""));
  }

  /** Reads what {@link #toString} gives. */
  public static Eras parse(String text) {
    Eras known = lastParsed;
    if (!known.text.equals(text)) {
      known = new Eras(text);
      lastParsed = known;
    }
    return known;
  }

  /**
   * A history that has no quarrel with anything up to a version: a rebuild has weighed all that.
   */
  public static Eras anew(long name, long after) {
    return new Eras("").then(name, after);
  }

  public Eras then(long name, long after) {
    Encoder out = new Encoder();
    Stream.concat(
            eras.stream().skip(Math.max(0, eras.size() + 1 - REMEMBERED)),
            Stream.of(new Era(name, after)))
        .forEach(era -> out.fixed(era.name).number(era.after));
    return new Eras(Base64.getEncoder().encodeToString(out.toBytes()));
  }

  /** Whether a ledger at this version has given out none since its era began, and skipped none. */
  public boolean hasJustBegun(long version) {
    return !eras.isEmpty()
        && !isSkip(eras.size() - 1)
        && version == eras.getLast().after + (eras.size() == 1 ? 0 : 1);
  }

  /** Whether it has given out none since a cold start or an override skipped. */
  public boolean hasJustSkipped(long version) {
    return !eras.isEmpty() && version == eras.getLast().after + (isSkip(eras.size() - 1) ? 1 : GAP);
  }

  /** How many of the versions after this one were skipped by cold starts, with no operator. */
  public long skippedAfter(long version) {
    return IntStream.range(0, eras.size())
        .filter(this::isSkip)
        .mapToLong(i -> Math.max(0, eras.get(i).after - Math.max(version, eras.get(i - 1).after)))
        .sum();
  }

  private boolean isSkip(int index) {
    return index > 0 && eras.get(index).name == eras.get(index - 1).name;
  }

  public Change.Setting asSetting() {
    return new Change.Setting(KEY, text);
  }

  public boolean isEmpty() {
    return eras.isEmpty();
  }

  /** How many are remembered. Each but the first took a version. */
  public int count() {
    return eras.size();
  }

  public long current() {
    return eras.isEmpty() ? 0 : eras.getLast().name;
  }

  public boolean lists(long name) {
    return name == current() || eras.stream().anyMatch(era -> era.name == name);
  }

  /** Whether a version lies before every era that is still known. */
  public boolean isBygone(long version) {
    return !eras.isEmpty() && version <= eras.getFirst().after;
  }

  /** Whether this history, which has reached a version, leads through a mark. */
  public boolean includes(Mark mark, long reached) {
    long end = reached;
    for (Era era : eras.reversed()) {
      if (era.name == mark.era()) {
        return mark.version() <= end;
      }
      end = era.after;
    }
    return mark.version() <= end;
  }

  @Override
  public String toString() {
    return text;
  }
}

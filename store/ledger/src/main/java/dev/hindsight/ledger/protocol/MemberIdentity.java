package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which process a member is within its era, and the latest that it knows under each name. A founder
 * has generation 0, and each process that joins takes a higher one than its name had before. This
 * is the <i>crash vector</i> of diskless recovery. Immutable.
 *
 * @param latest by member, the highest generation that it has heard of, unless that is 0
 */
public record MemberIdentity(String name, long generation, Map<String, Long> latest) {
  /** A founder's. It also stands for a sender that gives none, as below level 2. */
  public static MemberIdentity first(String name) {
    return new MemberIdentity(name, 0, Map.of());
  }

  public long latestOf(String member) {
    return latest.getOrDefault(member, 0L);
  }

  /** Whether another knows of a later process under this one's name. */
  public boolean isOutdatedBy(MemberIdentity other) {
    return other.latestOf(name) > generation;
  }

  /** With all that another knows. It is this very object if that is nothing new. */
  public MemberIdentity with(MemberIdentity other) {
    if (other.latest.entrySet().stream()
        .allMatch(each -> each.getValue() <= latestOf(each.getKey()))) {
      return this;
    }
    Map<String, Long> merged = new TreeMap<>(latest);
    other.latest.forEach((member, number) -> merged.merge(member, number, Math::max));
    return new MemberIdentity(name, generation, merged);
  }

  /**
   * That of a process which takes the place of all earlier ones of this name.
   *
   * @param index the last that a majority has. Each earlier process had an entry made before it
   *     counted, so this passes even one that joined below level 2 and has told nobody
   */
  public MemberIdentity next(long index) {
    long next = Math.max(latestOf(name), index) + 1;
    return new MemberIdentity(name, next, Map.of(name, next)).with(this);
  }

  public Encoder encode(Encoder out) {
    return out.string(name)
        .number(generation)
        .list(latest.entrySet(), (_, each) -> out.string(each.getKey()).number(each.getValue()));
  }

  public static MemberIdentity decode(Decoder in) {
    MemberIdentity read = new MemberIdentity(in.string(), in.number(), new TreeMap<>());
    for (int left = in.count(); left > 0; left--) {
      read.latest.put(in.string(), in.number());
    }
    return read;
  }
}

package dev.hindsight.catalog;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.List;

/** What a write does to a store as a whole, or takes for granted of it. */
public sealed interface StoreOperation
    permits GraphHomes.Claim,
        Standby.Step,
        StoreOperation.Empty,
        StoreOperation.Tidy,
        StoreOperation.Survey,
        StoreOperation.RelyOnHomes,
        StoreOperation.RelyOnDrop,
        StoreOperation.Rewind,
        StoreOperation.Repair,
        StoreOperation.Forget,
        StoreOperation.Announce,
        StoreOperation.Adopt {
  int store();

  /** What the predicates or graphs take that it lists. */
  default long nameBytes() {
    List<Term> names =
        switch (this) {
          case Forget forget -> forget.predicates;
          case Announce announce -> announce.graphs;
          default -> List.of();
        };
    return names.stream().mapToLong(Catalog::bytes).sum();
  }

  /** All its graphs are cleared, and it gives up the prefixes that the record does not claim. */
  record Empty(int store) implements StoreOperation {}

  /** Each of its quads is now in a graph whose home it is. */
  record Tidy(int store) implements StoreOperation {}

  /** The record has all that its replicas hold, which overrules what the catalog had. */
  record Survey(int store) implements StoreOperation {}

  /** Its graphs were taken to be those that it had when the write began. */
  record RelyOnHomes(int store) implements StoreOperation {}

  /** It was taken to be dropped, so its graphs need no clearing. */
  record RelyOnDrop(int store) implements StoreOperation {}

  /**
   * It gets the content that it had at a version, which undoes its later writes. A restore also
   * ends their keys.
   */
  record Rewind(int store, long version, boolean endsKeys) implements StoreOperation {
    /** The first level that has this operation. */
    public static final int LEVEL = 2;
  }

  /**
   * It gets a patch that undoes the write of one version, and that was worked out from the writes
   * through another. A replay is from {@link Rewind#LEVEL}, and the other kinds are from level 3.
   */
  record Repair(int store, Kind kind, long after, long through) implements StoreOperation {
    /** What the patch is. */
    public enum Kind {
      REPLAY,
      /** A replay whose rows are not as they were printed. */
      AMENDED_REPLAY,
      UNDELETE,
      /** An undelete whose rows are not as they were printed. */
      AMENDED_UNDELETE
    }
  }

  /**
   * It has no quad of these predicates, so the catalog drops what it knew of them. From level 2.
   */
  record Forget(int store, List<Term> predicates) implements StoreOperation {}

  /** A running load means to give it these new graphs. From level 2. */
  record Announce(int store, long load, List<Term> graphs) implements StoreOperation {}

  /** It gets so many of the graphs that a load announced: all, or none if that failed. */
  record Adopt(int store, long load, int graphs) implements StoreOperation {}

  /** The tags are stored: never reuse one. */
  static Encoder encode(Encoder out, StoreOperation operation) {
    out.number(operation.store());
    return switch (operation) {
      case Forget forget -> out.number(8).list(forget.predicates(), Encoder::term);
      case Repair repair -> {
        int tag =
            switch (repair.kind) {
              case REPLAY -> 12;
              case AMENDED_REPLAY -> 13;
              case UNDELETE -> 14;
              case AMENDED_UNDELETE -> 15;
            };
        yield out.number(tag).number(repair.after).number(repair.through);
      }
      case Announce announce ->
          out.number(16).fixed(announce.load).list(announce.graphs, Encoder::term);
      case Adopt adopt -> out.number(17).fixed(adopt.load).number(adopt.graphs);
      case Empty _ -> out.number(0);
      case Tidy _ -> out.number(1);
      case Survey _ -> out.number(2);
      case RelyOnHomes _ -> out.number(3);
      case RelyOnDrop _ -> out.number(4);
      case GraphHomes.Claim claim -> out.number(5).term(claim.prefix().start());
      case Rewind rewind -> out.number(7).number(rewind.version).bool(rewind.endsKeys);
      case Standby.Step step ->
          out.number(6).string(Standby.text(step.from())).string(Standby.text(step.to()));
    };
  }

  static StoreOperation decode(Decoder in) {
    int store = in.below(Store.MAX_STORES);
    return switch (in.natural()) {
      case 0 -> new Empty(store);
      case 1 -> new Tidy(store);
      case 2 -> new Survey(store);
      case 3 -> new RelyOnHomes(store);
      case 4 -> new RelyOnDrop(store);
      case 5 -> new GraphHomes.Claim(new GraphPrefix(in.term()), store);
      case 6 ->
          new Standby.Step(Standby.parse(in.string()), requireNonNull(Standby.parse(in.string())));
      case 7 -> new Rewind(store, in.number(), in.bool());
      case 8 -> new Forget(store, in.list(Decoder::term));
      case 12 -> new Repair(store, Repair.Kind.REPLAY, in.number(), in.number());
      case 13 -> new Repair(store, Repair.Kind.AMENDED_REPLAY, in.number(), in.number());
      case 14 -> new Repair(store, Repair.Kind.UNDELETE, in.number(), in.number());
      case 15 -> new Repair(store, Repair.Kind.AMENDED_UNDELETE, in.number(), in.number());
      case 16 -> new Announce(store, in.fixed(), in.list(Decoder::term));
      case 17 -> new Adopt(store, in.fixed(), in.natural());
      default -> throw Decoder.malformed("unknown operation on a store");
    };
  }
}

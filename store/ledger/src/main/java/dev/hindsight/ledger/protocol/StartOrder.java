package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.state.Codec;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An operator's order for a cold start. With any, a majority of the members is enough. One that
 * excuses something, or chooses a history, <i>forces</i> the start.
 *
 * @param waived the stores that are not waited for
 * @param without the replica nodes that are not waited for, or are known to have lost their log,
 *     and the gateways whose word is not taken
 * @param history the name of the one to go on from, or {@link #ANY_HISTORY}
 * @param settings those with which a forced start goes on
 */
public record StartOrder(
    List<String> waived, List<String> without, long history, List<Change.Setting> settings) {
  public static final long ANY_HISTORY = -1;
  public static final StartOrder UNFORCED =
      new StartOrder(List.of(), List.of(), ANY_HISTORY, List.of());

  public boolean mayForce() {
    return !waived.isEmpty() || !without.isEmpty() || history != ANY_HISTORY;
  }

  /** Those that it names, and the voters of the stores that it waives. */
  public List<String> nodesGivenUp(Layout layout) {
    return Stream.concat(
            without.stream(),
            layout.liveStores().stream()
                .filter(store -> waived.contains(store.name()))
                .flatMap(store -> layout.shardsOf(store.id()).stream())
                .flatMap(shard -> shard.voters().stream()))
        .toList();
  }

  public StartOrder excusingOnly(Predicate<String> nodes) {
    return new StartOrder(waived, without.stream().filter(nodes).toList(), history, settings);
  }

  public Encoder encode(Encoder out) {
    return Codec.settings(
        out.list(waived, Encoder::string).list(without, Encoder::string).signed(history), settings);
  }

  public static StartOrder decode(Decoder in) {
    return new StartOrder(
        in.list(Decoder::string), in.list(Decoder::string), in.signed(), Codec.settings(in));
  }
}

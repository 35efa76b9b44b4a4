package dev.hindsight.faults.inject;

import static dev.hindsight.faults.inject.LedgerLosses.without;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.load.Memos;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Starts that are forced without some stores, and what the operator does when those return. */
final class ForcedStarts {
  private static final Duration WRITTEN = Duration.ofSeconds(30);
  private static final Pattern LISTED_WRITE =
      Pattern.compile("(?:, to|went to) ([\\w-]+(?:(?: and|,(?! in )) [\\w-]+)*)");

  /** What a discard says if, and only if, a lost write went to the store itself. */
  private static final Pattern LOST_WRITE =
      Pattern.compile("only this store's part of|that leave service added|That side lacks");

  private final LedgerLosses ledger;
  private final Status status;
  private final Cluster cluster;
  private final List<String> stores;

  ForcedStarts(LedgerLosses ledger) {
    this.ledger = ledger;
    status = ledger.status();
    cluster = ledger.operator().cluster();
    stores = status.stores().stream().sorted().toList();
  }

  static String[] of(Collection<String> stores) {
    return Stream.concat(Stream.of("ledger-waive"), stores.stream()).toArray(String[]::new);
  }

  /**
   * The stores return once the ledger has gone on without them. It has lost nothing, so they must
   * need no salvage.
   */
  void waive() throws IOException, InterruptedException {
    List<String> members = status.withRole("ledger");
    List<String> gone = without(status.withRole("replica"), members);
    ledger.kill(Fault.WAIVE, Stream.concat(members.stream(), gone.stream()).toList());
    ledger.start(members, gone);
    expectRefusal("not every store can be waived", of(stores));
    if (status.storesSilencedBy(gone).equals(stores)) {
      List<String> keepers = status.keepers(stores.getFirst());
      cluster.start(keepers);
      gone = without(gone, keepers);
    }
    if (!status.storesSilencedBy(gone).isEmpty()) {
      goOnWithout(gone);
    }
    Thread.sleep(ledger.random().nextInt(5000));
    cluster.start(gone);
  }

  /**
   * Half of the stores, or a little more, take writes while the rest are down. Then they fail, the
   * ledger is lost, and the rest go on alone. Each must be fenced, and salvaged with its writes.
   */
  void fence() throws IOException, InterruptedException {
    List<String> written = ledger.workload().requests().stores();
    List<String> ahead =
        Choices.shuffled(written, ledger.random()).stream().limit((stores.size() + 1) / 2).toList();
    List<String> late = keepersOf(ahead);
    List<String> behind = keepersOf(without(stores, ahead));
    if (behind.isEmpty()
        || 2 * ahead.size() < stores.size()
        || late.stream().anyMatch(behind::contains)) {
      waive();
      return;
    }
    List<String> members = status.withRole("ledger");
    Memos memos = ledger.workload().memos();
    // Salvage could bring back only part of a write that the other stores share.
    ledger
        .workload()
        .withoutWrites(
            () -> {
              ledger.kill(Fault.KILL, behind);
              for (String store : ahead) {
                memos.send(0, store, WRITTEN);
              }
              ledger.kill(Fault.FENCE, Stream.concat(members.stream(), late.stream()).toList());
            });
    ledger.wipe(members);
    ledger.start(without(status.names(), late), late);
    goOnWithout(late);
    memos.readEverywhere();
    ledger.start(late, List.of());
    memos.readEverywhere();
    List<String> unfenced = without(ahead, salvageIfFenced(ahead));
    if (!unfenced.isEmpty()) {
      throw new IOException(unfenced + " took writes that the ledger lost, and were not fenced");
    }
    memos.readEverywhere();
  }

  private List<String> keepersOf(List<String> some) {
    return some.stream().flatMap(store -> status.keepers(store).stream()).distinct().toList();
  }

  /**
   * Waives just the silent stores. That must do, unless the others may need some of these nodes.
   */
  void goOnWithout(List<String> gone) throws IOException, InterruptedException {
    List<String> silent = status.storesSilencedBy(gone);
    if (keepersOf(without(stores, silent)).stream().noneMatch(gone::contains)
        && status.names(node -> !node.shards().isEmpty()).containsAll(gone)) {
      ledger.run(of(silent));
      return;
    }
    try {
      ledger.run(of(Stream.concat(silent.stream(), Stream.of("--wait=5s")).toList()));
    } catch (IOException refusal) {
      String said = String.valueOf(refusal.getMessage());
      if (!said.contains("ledger-rebuild --without") || gone.stream().noneMatch(said::contains)) {
        throw refusal;
      }
      ledger.operator().log().accept(said);
      ledger.rebuildWithout(gone);
    }
  }

  private void expectRefusal(String reason, String... command)
      throws IOException, InterruptedException {
    try {
      ledger.run(command);
    } catch (IOException refusal) {
      if (String.valueOf(refusal.getMessage()).contains(reason)) {
        ledger.operator().log().accept(reason);
        return;
      }
      throw refusal;
    }
    throw new IOException(String.join(" ", command) + " was not refused");
  }

  /**
   * Starts nodes that a forced start left out after the ledger had lost data. A store that was
   * heard must go on serving. Only if half of the stores were waived can one of these nodes have a
   * write that took effect and is lost. That was never acknowledged, since most of the store's
   * keepers lack it, so it is discarded.
   */
  void startExcused(List<String> late) throws IOException, InterruptedException {
    boolean heardAQuorum = 2 * status.storesSilencedBy(late).size() < stores.size();
    List<Path> earlier = logsSetAside(late);
    cluster.start(late);
    Nemesis.await(cluster, late::contains, node -> !node.state().equals("unreachable"));
    for (String store : without(stores, status.storesSilencedBy(late))) {
      List<String> unheard = status.keepers(store).stream().filter(late::contains).toList();
      if (unheard.isEmpty()) {
        continue;
      }
      String said = salvage(store, "--discard");
      if (wasFenced(said)
          && (heardAQuorum
              || earlier.containsAll(logsSetAside(unheard))
              || !LOST_WRITE.matcher(said).find())) {
        throw new IOException(
            store + " was fenced, though " + unheard + " had no write to it that took effect");
      }
    }
  }

  private List<Path> logsSetAside(List<String> nodes) throws IOException {
    List<Path> logs = new ArrayList<>();
    for (String node : nodes) {
      logs.addAll(cluster.files(node).logsSetAside());
    }
    return logs;
  }

  private static boolean wasFenced(String salvaged) {
    return !salvaged.contains("is not fenced");
  }

  /** Gives those of the waived stores that were fenced. The verdict excuses no loss for it. */
  List<String> salvageIfFenced(List<String> waived) throws IOException, InterruptedException {
    Nemesis.await(cluster, _ -> true, node -> !node.state().equals("unreachable"));
    boolean heardAQuorum = 2 * waived.size() < stores.size();
    List<String> fenced = new ArrayList<>();
    for (String store : waived) {
      // A quorum has all that anybody was told of, so the rest can go.
      String said = heardAQuorum ? salvage(store, "--discard") : salvageAsListed(store, waived);
      if (wasFenced(said)) {
        fenced.add(store);
      }
    }
    return fenced;
  }

  /**
   * A lost write that needed a store which was heard was never acknowledged, and cannot be whole.
   */
  private String salvageAsListed(String store, List<String> waived)
      throws IOException, InterruptedException {
    try {
      return salvage(store);
    } catch (IOException failure) {
      String listing = String.valueOf(failure.getMessage());
      if (!listing.contains("stays fenced")) {
        throw failure;
      }
      ledger.operator().log().accept(listing.replace('\n', ' '));
      boolean whole =
          LISTED_WRITE
              .matcher(listing)
              .results()
              .flatMap(write -> Stream.of(write.group(1).split(", | and ")))
              .allMatch(waived::contains);
      return salvage(store, whole ? "--load" : "--discard");
    }
  }

  private String salvage(String... arguments) throws IOException, InterruptedException {
    Operator operator = ledger.operator();
    String said =
        operator.run(
            Stream.concat(Stream.of("salvage"), Stream.of(arguments)).toArray(String[]::new));
    operator.log().accept(said.replace('\n', ' '));
    return said;
  }
}

package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.RealTime;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.load.Workload;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs episodes of faults one after another, and waits for the cluster to recover from each. */
public record Nemesis(Cluster cluster, Workload workload, RunClock clock, PrintStream progress) {
  /** A node fails only if all of its relays do. */
  public static final int RELAYS_OF_A_NODE = 3;

  static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
  private static final int MAX_COMPANIONS = 2;

  private interface Script {
    void run(Injection injection) throws IOException, InterruptedException;
  }

  /**
   * Each kind leads an episode once, in an order that the seed gives, before any leads again. It
   * stops early if the cluster does not recover, since more faults could exceed the fault model.
   */
  public List<Episode> run(List<Fault> kinds, long seed, Duration duration, int draws)
      throws IOException, InterruptedException {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<Fault> companions = kinds.stream().filter(kind -> !kind.runsAlone()).toList();
    List<Fault> deck = new ArrayList<>();
    List<Episode> episodes = new ArrayList<>();
    long end = clock.micros() + duration.toMillis() * 1000;
    Thread.sleep(Duration.ofSeconds(3));
    for (int draw = 0; draw < draws && clock.micros() < end; draw++) {
      SplittableRandom random = seeds.split();
      if (deck.isEmpty()) {
        deck.addAll(kinds);
        Collections.shuffle(deck, random);
      }
      List<Fault> faults = new ArrayList<>(List.of(deck.removeLast()));
      while (!faults.getFirst().runsAlone()
          && faults.size() <= MAX_COMPANIONS
          && random.nextInt(5) < 2) {
        faults.add(companions.get(random.nextInt(companions.size())));
      }
      // Once all nodes are down, no other fault has anything to hit.
      faults.sort(Comparator.comparing(kind -> kind == Fault.CRASH_ALL || kind == Fault.POWER_CUT));
      if (!recoversFrom(scripts(faults, random), random, episodes)
          || !recoversFrom(upgradeOf(1), random, episodes)) {
        return episodes;
      }
      Thread.sleep(random.nextInt(500, 2000));
    }
    recoversFrom(upgradeOf(Integer.MAX_VALUE), seeds, episodes);
    return episodes;
  }

  private boolean recoversFrom(
      List<Script> scripts, SplittableRandom random, List<Episode> episodes)
      throws IOException, InterruptedException {
    for (Script script : scripts) {
      episodes.add(episode(script, random));
      if (!episodes.getLast().problems().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Restarts so many of the nodes that have the old release. After the last, the level rises. */
  private List<Script> upgradeOf(int count) {
    List<String> old = cluster.oldNodes();
    List<Script> scripts = new ArrayList<>();
    for (String node : old.subList(0, Math.min(count, old.size()))) {
      scripts.add(
          injection -> {
            cluster.upgrade(node);
            injection.restartInTurn(node::equals);
          });
    }
    if (!old.isEmpty() && count >= old.size()) {
      scripts.add(Injection::finishUpgrade);
    }
    return scripts;
  }

  /**
   * Some kinds take two episodes. A rolling restart leaves one gateway until last, so that there is
   * always one to hold to account. Misleading is prepared apart from its long hold, in which
   * nothing else may change.
   */
  private List<Script> scripts(List<Fault> faults, SplittableRandom random)
      throws IOException, InterruptedException {
    if (faults.contains(Fault.ROLLING_RESTART)) {
      String last = cluster.status().withRole("gateway").getLast();
      return List.of(
          injection -> injection.restartInTurn(node -> !node.equals(last)),
          injection -> injection.restartInTurn(last::equals));
    }
    Script main =
        injection -> {
          for (Fault fault : faults) {
            injection.inject(fault, clock.micros());
            Thread.sleep(random.nextInt(1500));
          }
        };
    Fault lead = faults.getFirst();
    return lead == Fault.MISLEADING || lead.needsOwnPlanners()
        ? List.of(injection -> injection.learning().prepare(lead), main)
        : List.of(main);
  }

  private Episode episode(Script script, SplittableRandom random)
      throws IOException, InterruptedException {
    List<String> names = new CopyOnWriteArrayList<>();
    List<String> problems = new ArrayList<>();
    Consumer<String> log =
        name -> {
          names.add(name);
          say(name);
        };
    Status status = cluster.status();
    Injection injection = new Injection(cluster, workload, status, random, clock, log);
    long start = clock.micros();
    long healed = start;
    try {
      requireRunning(status);
      try {
        script.run(injection);
        Thread.sleep(random.nextInt(4) == 0 ? random.nextInt(15_000) : random.nextInt(1000, 5000));
      } finally {
        healed = clock.micros();
        injection.heal();
      }
      await(
          cluster,
          _ -> true,
          Status.Node::isReady,
          now -> injection.downtime().seen(clock.micros(), now));
      awaitService();
      injection.downtime().recovered(clock.micros());
      say("  recovered");
    } catch (IOException failure) {
      problems.add(String.valueOf(failure.getMessage()));
      say("  NOT RECOVERED: " + failure.getMessage());
    }
    return new Episode(
        names,
        start,
        Math.min(injection.eased(), healed),
        healed,
        clock.micros(),
        injection.downtime().outages(),
        injection.gatewaysHit(),
        problems);
  }

  private static void requireRunning(Status status) throws IOException {
    List<String> dead = status.names(node -> node.state().equals("stopped"));
    if (!dead.isEmpty()) {
      throw new IOException(dead + " stopped unasked");
    }
  }

  static void awaitReady(Cluster cluster) throws IOException, InterruptedException {
    await(cluster, _ -> true, Status.Node::isReady);
  }

  /** Waits until those that are chosen by name are as wanted. */
  static void await(Cluster cluster, Predicate<String> chosen, Predicate<Status.Node> wanted)
      throws IOException, InterruptedException {
    await(cluster, chosen, wanted, _ -> {});
  }

  private static void await(
      Cluster cluster,
      Predicate<String> chosen,
      Predicate<Status.Node> wanted,
      Consumer<Status> watcher)
      throws IOException, InterruptedException {
    long giveUp = RealTime.nanos() + RECOVERY_LIMIT.toNanos();
    while (true) {
      Status all = cluster.status();
      watcher.accept(all);
      Status status =
          new Status(
              all.gateways(),
              all.nodes().stream().filter(node -> chosen.test(node.name())).toList());
      requireRunning(status);
      List<String> waiting =
          status.nodes().stream()
              .filter(wanted.negate())
              .map(node -> node.name() + " is " + node.state() + " " + node.waitingFor())
              .toList();
      if (waiting.isEmpty()) {
        return;
      }
      if (RealTime.nanos() > giveUp) {
        throw new IOException("after " + RECOVERY_LIMIT.toSeconds() + " s, " + waiting);
      }
      Thread.sleep(700);
    }
  }

  private void awaitService() throws IOException, InterruptedException {
    long giveUp = RealTime.nanos() + RECOVERY_LIMIT.toNanos();
    for (var failure = workload.probe(); failure.isPresent(); failure = workload.probe()) {
      if (RealTime.nanos() > giveUp) {
        throw new IOException("all nodes are ready, but " + failure.orElseThrow().describe());
      }
      Thread.sleep(300);
    }
  }

  private void say(String text) {
    progress.printf(
        Locale.ROOT, "%tT %6.1f s  %s%n", RealTime.epochMillis(), clock.micros() / 1e6, text);
  }
}

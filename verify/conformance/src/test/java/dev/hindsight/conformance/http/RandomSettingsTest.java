package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Shell;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Changes data, sources, named queries, the schema and {@code --no-copy} at random, while the
 * processes of both followers are killed, and at last the primary. What a promotion or a restore
 * then gives must be the primary's at one version.
 */
@Timeout(600)
class RandomSettingsTest extends WithTravellingSettings {
  private static final int ROUNDS = Integer.getInteger("rounds", 3);
  private static final long SEED = Long.getLong("seed", 1);
  private static final Pattern VERSION = Pattern.compile("(?:through|of) version (\\d+)");

  enum Ending {
    PLANNED_MOVE,
    LOST_SITE,
    LOST_SITE_AND_FOLDER
  }

  private record State(List<String> quads, Map<String, String> settings) {
    static State of(Client cluster) {
      return new State(export(cluster), settingsOf(cluster));
    }
  }

  /** By the version from which the primary was so. */
  private final NavigableMap<Long, State> history = new TreeMap<>();

  private final Set<String> followed = new HashSet<>();
  private final Set<String> named = new HashSet<>();
  private Random random;
  private int changes;

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Each takes at most one version. */
  private void change() {
    String store = any("a", "b");
    String name = any("x", "y", "z");
    changes++;
    switch (random.nextInt(8)) {
      case 0 -> {
        followed.add(store);
        setSource(store, changes + ".ttl");
      }
      case 1, 2 -> {
        if (followed.remove(store)) {
          primary.send("DELETE", "/sources/" + store).ok();
        }
      }
      case 3 -> {
        if (random.nextBoolean() && named.remove(name)) {
          primary.send("DELETE", "/api/" + name).ok();
        } else {
          named.add(name);
          NamedQueriesTest.put(primary, name, "ASK {} # " + changes).ok();
        }
      }
      case 4 ->
          setSchema(first, random.nextBoolean() ? new String[0] : new String[] {"urn:g" + changes});
      case 5 -> setNoCopy(first, random.nextBoolean() ? new String[0] : new String[] {store});
      default -> {
        if (followed.contains(store)) {
          refresh(store, "<urn:s> <urn:edition> %d .".formatted(changes));
        } else {
          insert(primary, store, "urn:store:" + store).ok();
        }
      }
    }
    history.put(newest(), State.of(primary));
  }

  private long held() {
    return other.get("/standby").json().path("through").asLong(-1);
  }

  private void changeFor(int count) {
    for (int left = count; left > 0; left--) {
      change();
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(random.nextInt(100)));
    }
  }

  /** It ends with one follower killed, and then the other, each amid changes. */
  private void changeBesideFollowers(Runnable atFirstKill) throws IOException {
    List<Process> followers = new ArrayList<>();
    try {
      followers.add(Shell.start(folder, "backup", "--follow", "--url", primary.url(), saved));
      followers.add(Shell.start(folder, "restore", "--follow", "--url", other.url(), saved));
      changeFor(5);
      long reached = newest();
      SmallCluster.await(
          () -> {
            assertTrue(followers.stream().allMatch(Process::isAlive), "a follower has ended");
            return held() >= reached;
          });
      changeFor(random.nextInt(10, 30));
      followers.get(random.nextInt(2)).destroyForcibly().onExit().join();
      changeFor(random.nextInt(15));
      atFirstKill.run();
    } finally {
      followers.forEach(follower -> follower.destroyForcibly().onExit().join());
    }
  }

  private void killPrimary() {
    first.networks.isolate("a");
    first.networks.isolate("b");
    first.stopLedger();
  }

  /** Runs a command, and gives the primary's version that it says it has reached. */
  private static long versionAfter(Object... arguments) {
    Shell command = Shell.run(arguments);
    assertEquals(0, command.status(), command::error);
    Matcher version = VERSION.matcher(command.out());
    assertTrue(version.find(), command::out);
    return Long.parseLong(version.group(1));
  }

  private State at(long version) {
    return history.floorEntry(version).getValue();
  }

  private void checkARestore(int round) throws Exception {
    try (SmallCluster fresh = new SmallCluster(folder.resolve("fresh-" + round))) {
      Client restored = gatewayOf(fresh);
      assertEquals(at(versionAfter("restore", "--url", restored.url(), saved)), State.of(restored));
    }
  }

  /** A follower that was killed amid a step has given some of the next version's settings. */
  private void assertNoSettingIsOlder(long version) {
    State found = State.of(other);
    assertEquals(at(version).quads, found.quads);
    Set<String> keys = new HashSet<>(found.settings.keySet());
    keys.addAll(at(version).settings.keySet());
    for (String key : keys) {
      String value = found.settings.get(key);
      assertTrue(
          (key.startsWith("no-copy") && "true".equals(value))
              || history.tailMap(history.floorKey(version)).values().stream()
                  .anyMatch(later -> Objects.equals(value, later.settings.get(key))),
          key + " is " + value);
    }
  }

  @ParameterizedTest
  @EnumSource
  void dataAndSettingsAreThePrimarysAtOneVersion(Ending ending) throws Exception {
    random = new Random(SEED * 31 + ending.name().hashCode());
    history.put(newest(), State.of(primary));
    attach();
    for (int round = 1; round <= ROUNDS; round++) {
      changeBesideFollowers(
          round == ROUNDS && ending != Ending.PLANNED_MOVE ? this::killPrimary : () -> {});
      checkARestore(round);
    }
    String url = "--url=" + other.url();
    switch (ending) {
      case PLANNED_MOVE -> {
        assertEquals(history.lastEntry().getValue(), at(versionAfter("promote", url)));
        assertEquals(history.lastEntry().getValue(), State.of(other));
      }
      case LOST_SITE ->
          assertEquals(at(versionAfter("promote", url, "--leave-primary", saved)), State.of(other));
      case LOST_SITE_AND_FOLDER ->
          assertNoSettingIsOlder(versionAfter("promote", url, "--leave-primary"));
    }
  }
}

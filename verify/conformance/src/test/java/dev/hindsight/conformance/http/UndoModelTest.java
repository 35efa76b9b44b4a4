package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Runbook;
import dev.hindsight.conformance.Shell;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Makes random writes, and undoes them in any order and way of the runbook. A store must always
 * hold what the other writes alone would have left.
 */
class UndoModelTest extends OnTwoClusters {
  private static final String OWN = "urn:store:a";
  private static final List<String> GRAPHS = List.of(OWN, "urn:listed", "urn:doc:1");
  private static final Pattern ROW = Pattern.compile("(?m)^A <urn:s:(\\d)> .* <(.*)> \\.$");
  private static final Pattern FIRST = Pattern.compile("First undo version (\\d+)");

  private record Quad(int subject, String graph) {
    String triple() {
      return "<urn:s:" + subject + "> <urn:p> <urn:o>";
    }

    @Override
    public String toString() {
      return triple() + " <" + graph + "> .";
    }
  }

  private record Write(
      long version, Predicate<Quad> removes, List<Quad> adds, boolean undeletable) {}

  private final List<String> steps = new ArrayList<>();
  private final List<Write> standing = new ArrayList<>();

  /** What stood just before each write. */
  private final Map<Long, List<Write>> before = new HashMap<>();

  /** By the version of each misused undelete, that of its delete. */
  private final Map<Long, Long> misused = new HashMap<>();

  private SplittableRandom random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("undo.seeds", 2)).map(n -> Long.getLong("seed", 1) + n);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStoreHoldsWhatItsStandingWritesLeave(long seed) throws IOException {
    random = new SplittableRandom(seed);
    primary.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:q> 1 } }").ok();
    save();
    for (int step = 0; step < 24; step++) {
      if (seed % 2 == 0 && step % 6 == 0) {
        primary.send("POST", "/claim?store=a&prefix=urn:doc:").ok();
      }
      if (random.nextInt(10) < standing.size() - 1) {
        undo(any(standing));
      } else if (random.nextInt(5) == 0 && standing.stream().anyMatch(Write::undeletable)) {
        misuseAnUndelete(any(standing.stream().filter(Write::undeletable).toList()));
      } else {
        write();
      }
      assertEquals(
          content().stream().map(Quad::toString).sorted().toList(),
          export(primary, "/data?only-store=a"),
          () -> "seed " + seed + "\n" + String.join("\n", steps));
    }
  }

  private Set<Quad> content() {
    Set<Quad> quads = new HashSet<>();
    for (Write write : standing) {
      quads.removeIf(write.removes);
      quads.addAll(write.adds);
    }
    return quads;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void write() {
    List<Quad> some =
        Stream.generate(() -> new Quad(random.nextInt(5), any(GRAPHS))).limit(5).toList();
    String file = some.stream().map(quad -> quad + "\n").collect(Collectors.joining());
    Quad one = some.getFirst();
    switch (random.nextInt(12)) {
      case 0 -> load("replace=true", file, _ -> true, some);
      case 1 -> load("delete=true", file, some::contains, List.of());
      case 2 ->
          update(
              "DELETE DATA { " + one.triple() + " }", quad -> quad.subject == one.subject, false);
      case 3 ->
          update(
              "DROP SILENT GRAPH <" + one.graph + ">", quad -> quad.graph.equals(one.graph), true);
      case 4 -> update("CLEAR NAMED", quad -> !quad.graph.equals(OWN), true);
      case 5 -> update("DROP ALL", _ -> true, true);
      case 6, 7 -> {
        // Its WHERE is not computed again.
        Set<Quad> found = content();
        found.removeIf(quad -> quad.subject == one.subject);
        update(
            "DELETE { GRAPH ?g { ?s <urn:p> ?o } } WHERE { GRAPH ?g { ?s <urn:p> ?o } FILTER(?s != <urn:s:%s>) }"
                .formatted(one.subject),
            found::contains,
            true);
      }
      default -> load("replace=false", file, _ -> false, some);
    }
  }

  private void load(String option, String file, Predicate<Quad> removes, List<Quad> adds) {
    long version =
        version(primary.send("POST", "/load?store=a&" + option, "application/n-quads", file));
    note(new Write(version, removes, adds, false), option + " " + file.replace('\n', ' '));
  }

  private void update(String text, Predicate<Quad> removes, boolean undeletable) {
    long last = newest();
    long version = version(primary.update(text));
    if (version > last) {
      note(new Write(version, removes, List.of(), undeletable), text);
    }
  }

  /** Loads its patch with one more row, or after a later delete. Then it is a client's write. */
  private void misuseAnUndelete(Write bad) {
    Quad one = new Quad(random.nextInt(5), OWN);
    String patch = Shell.run("changes", "--undelete", bad.version, "--url", primary.url()).out();
    if (random.nextBoolean()) {
      patch += "A " + one + "\n";
    } else {
      load("delete=true", one + "\n", one::equals, List.of());
    }
    List<Quad> adds =
        ROW.matcher(patch)
            .results()
            .map(row -> new Quad(Integer.parseInt(row.group(1)), row.group(2)))
            .toList();
    long version = version(primary.send("POST", "/load", PATCH, patch));
    misused.put(version, bad.version);
    note(new Write(version, _ -> false, adds, false), "a patch that adds " + adds);
  }

  private void note(Write write, String text) {
    steps.add(write.version + ": " + text);
    before.put(write.version, List.copyOf(standing));
    standing.add(write);
  }

  /** Does as the refusals say. Then no misused undelete may keep a quad of the bad write. */
  private void undoDependents(Write bad, String option) throws IOException {
    while (true) {
      Matcher refusal =
          FIRST.matcher(Shell.run("changes", option, bad.version, "--url", primary.url()).error());
      if (!refusal.find()) {
        break;
      }
      long version = Long.parseLong(refusal.group(1));
      assertTrue(misused.containsKey(version), refusal.group());
      run(
          UndoRunbookTest.WAYS.get(1),
          standing.stream().filter(write -> write.version == version).findAny().orElseThrow());
    }
    for (Write write : standing) {
      assertTrue(
          misused.getOrDefault(write.version, 0L) <= bad.version
              || Collections.disjoint(write.adds, bad.adds),
          () -> String.join("\n", steps));
    }
  }

  private void undo(Write bad) throws IOException {
    int choice = random.nextInt(8);
    if (choice > 0) {
      undoDependents(bad, bad.undeletable && choice > 2 ? "--undelete" : "--replay-after");
    }
    if (choice < 2) {
      primary.send("POST", "/rollback?store=a&to=" + (bad.version - 1)).ok();
      steps.add(newest() + ": a rollback to before " + bad.version);
    }
    if (choice == 0) {
      standing.clear();
      standing.addAll(before.getOrDefault(bad.version, List.of()));
      return;
    }
    // After that rollback, this is a second try.
    run(UndoRunbookTest.WAYS.get(bad.undeletable && choice > 2 ? 0 : 1 + random.nextInt(2)), bad);
  }

  private void run(String way, Write bad) throws IOException {
    new Runbook(
            "undo-delete.md",
            primary.url(),
            folder,
            Map.of("$((BAD - 1))", bad.version - 1, "$BAD", bad.version, "drugs", "a"))
        .run(way);
    steps.add(newest() + ": " + way + " for " + bad.version);
    standing.remove(bad);
  }
}

package dev.hindsight.bench.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses writes that add, correct and delete reports, one at a time for each report. */
final class Writer {
  private static final double ADD_SHARE = 0.5;
  private static final double DELETE_SHARE = 0.15;

  /** Half of the corrections and deletes are of the reports that were added last. */
  private static final int RECENT = 2_000;

  /** Takes a report from one revision, which is null if no write has touched it, to another. */
  record Edit(int id, @Nullable Integer from, int to) {}

  private final Reports reports;
  private final Map<Integer, Integer> revisions;
  private final Set<Integer> busy = new HashSet<>();
  private int nextId;

  /** Keeps {@code revisions} up to date. */
  Writer(Reports reports, Map<Integer, Integer> revisions) {
    this.reports = reports;
    this.revisions = revisions;
    this.nextId = revisions.keySet().stream().reduce(reports.loaded() - 1, Math::max) + 1;
  }

  /** What the database has of a report at a revision. */
  static @Nullable SafetyReport state(Reports reports, int id, @Nullable Integer revision) {
    if (revision == null) {
      return id < reports.loaded() ? reports.report(id, 0) : null;
    }
    return revision == Reports.WITHDRAWN ? null : reports.report(id, revision);
  }

  Edit next(SplittableRandom random) {
    double kind = random.nextDouble();
    for (int attempt = 0; kind >= ADD_SHARE && attempt < 10; attempt++) {
      int id = random.nextInt(random.nextBoolean() ? Math.max(0, nextId - RECENT) : 0, nextId);
      Integer revision = revisions.get(id);
      boolean exists = revision == null ? id < reports.loaded() : revision != Reports.WITHDRAWN;
      if (exists && busy.add(id)) {
        int corrected = revision == null ? 1 : revision + 1;
        return new Edit(id, revision, kind < 1 - DELETE_SHARE ? corrected : Reports.WITHDRAWN);
      }
    }
    busy.add(nextId);
    return new Edit(nextId++, null, 0);
  }

  void applied(Edit edit) {
    revisions.put(edit.id, edit.to);
  }

  /** No request about the report is under way any longer. */
  void release(Edit edit) {
    busy.remove(edit.id);
  }

  /** The write as a form field. Applying it twice is the same as once. */
  static byte[] form(Reports reports, Edit edit) {
    List<String> before = triples(reports, edit.id, edit.from);
    List<String> after = triples(reports, edit.id, edit.to);
    String inserts = operation("INSERT", edit.id, after, before);
    String text =
        before.isEmpty() ? inserts : operation("DELETE", edit.id, before, after) + ";\n" + inserts;
    return ("update=" + URLEncoder.encode(text, UTF_8)).getBytes(UTF_8);
  }

  private static List<String> triples(Reports reports, int id, @Nullable Integer revision) {
    SafetyReport report = state(reports, id, revision);
    List<String> triples = new ArrayList<>(report == null ? List.of() : reports.triples(report));
    if (revision != null) {
      triples.add(Reports.revisionTriple(id, revision));
    }
    return triples;
  }

  private static String operation(String verb, int id, List<String> triples, List<String> except) {
    String lines =
        triples.stream().filter(it -> !except.contains(it)).collect(Collectors.joining());
    return Reports.stores(id).stream()
        .map(store -> "GRAPH <urn:store:" + store + "> {\n" + lines + "} ")
        .collect(Collectors.joining("", verb + " DATA { ", "}"));
  }
}

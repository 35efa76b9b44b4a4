package dev.hindsight.faults.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The lines of an export, kept up by those of the change stream. For any thread. */
public final class Patched {
  private static final int MOST_FLAWS = 5;
  private static final Pattern VERSION = Pattern.compile("H version (\\d+) \\.");
  private static final Pattern BLANK = Pattern.compile("<(_:[^>]*)>");

  private final Set<String> quads;
  private final List<String> flaws = new ArrayList<>();
  private long version;
  private @Nullable Answer reading;

  public Patched(Set<String> export, long version) {
    quads = new HashSet<>(export);
    this.version = version;
  }

  /** Takes the lines of one answer, which may break off anywhere. */
  public final class Answer {
    private final List<String> rows = new ArrayList<>();
    private String header = "";
    private boolean inTransaction;

    /** A line that is not as it should be, unless a cut has shortened it. */
    private @Nullable String odd;

    public void accept(String line) {
      synchronized (Patched.this) {
        if (reading == this) {
          take(line);
        }
      }
    }

    private void take(String line) {
      expect(odd == null, "an unexpected line: " + odd);
      odd = null;
      if (!inTransaction && line.startsWith("H ")) {
        header = header.isEmpty() ? line : header;
      } else if (!inTransaction && line.equals("TX .")) {
        inTransaction = true;
      } else if (inTransaction && (line.startsWith("A ") || line.startsWith("D "))) {
        rows.add(line);
      } else if (inTransaction && line.equals("TC .")) {
        commit();
      } else {
        odd = line;
      }
    }

    private void commit() {
      Matcher named = VERSION.matcher(header);
      long next = named.matches() ? Long.parseLong(named.group(1)) : version;
      expect(next > version, "'" + header + "' follows version " + version);
      for (String row : rows) {
        String quad =
            (row.contains("<_:") ? BLANK.matcher(row).replaceAll("$1") : row).substring(2);
        if (row.startsWith("A")) {
          quads.add(quad);
        } else {
          quads.remove(quad);
        }
      }
      version = next;
      rows.clear();
      header = "";
      inTransaction = false;
    }

    /** Hears that it was whole, and which version it named. */
    public void end(long through) {
      synchronized (Patched.this) {
        expect(
            odd == null && header.isEmpty() && !inTransaction, "a whole answer ends amid a write");
        expect(through >= version, "an answer through " + through + " has version " + version);
        version = through;
      }
    }
  }

  /** Late lines of any earlier answer are ignored from now on. */
  public synchronized Answer nextAnswer() {
    reading = new Answer();
    return reading;
  }

  public synchronized long version() {
    return version;
  }

  private void expect(boolean holds, String otherwise) {
    if (!holds && flaws.size() < MOST_FLAWS) {
      flaws.add(otherwise.substring(0, Math.min(otherwise.length(), 300)));
    }
  }

  /** Notes how it differs from an export of its version. */
  public synchronized void compare(Set<String> export) {
    export.stream()
        .filter(quad -> !quads.contains(quad))
        .forEach(quad -> expect(false, "it lacks " + quad));
    quads.stream()
        .filter(quad -> !export.contains(quad))
        .forEach(quad -> expect(false, "it still has " + quad));
  }

  public synchronized List<String> flaws() {
    return List.copyOf(flaws);
  }
}

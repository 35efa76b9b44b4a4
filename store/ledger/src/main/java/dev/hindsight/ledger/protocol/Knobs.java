package dev.hindsight.ledger.protocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** For an experiment: settings that a file changes while the node runs, and times of rounds. */
public final class Knobs {
  private static final String FILE = System.getProperty("hindsight.knobs", "");
  private static final int[][] MICROS = new int[2][1 << 15];
  private static final int[] COUNTS = new int[2];
  private static volatile Map<String, Long> values = Map.of();
  private static int ticks;

  static {
    if (!FILE.isEmpty()) {
      var _ =
          Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
              .scheduleAtFixedRate(Knobs::tick, 0, 1, TimeUnit.SECONDS);
    }
  }

  private Knobs() {}

  public static long get(String name, long otherwise) {
    return values.getOrDefault(name, otherwise);
  }

  public static void time(int kind, long nanos) {
    MICROS[kind][COUNTS[kind]++ & 32767] = (int) (nanos / 1000);
  }

  private static void tick() {
    long now = System.currentTimeMillis() / 1000;
    Map<String, Long> read = new HashMap<>();
    try {
      for (String line : Files.readAllLines(Path.of(FILE))) {
        String[] words = line.trim().split("[ ,=]", -1);
        if (Long.parseLong(words[0]) <= now) {
          read.clear();
          for (int i = 1; i + 1 < words.length; i += 2) {
            read.put(words[i], Long.parseLong(words[i + 1]));
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    values = read;
    if (++ticks % 5 == 0) {
      StringBuilder out = new StringBuilder("KNOB " + now);
      for (int kind = 0; kind < 2; kind++) {
        int n = Math.min(COUNTS[kind], 32768);
        int[] all = Arrays.copyOf(MICROS[kind], n);
        COUNTS[kind] = 0;
        Arrays.sort(all);
        if (n > 0) {
          out.append(kind == 0 ? " wait " : " round ")
              .append(n + " " + all[n / 2] + " " + all[n * 9 / 10] + " " + all[n * 99 / 100]);
        }
      }
      System.out.println(out);
    }
  }
}

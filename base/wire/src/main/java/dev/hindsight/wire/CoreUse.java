package dev.hindsight.wire;

import dev.hindsight.core.Time;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** How busy the cores are that this process may run on, with anyone's work. Only Linux tells. */
public final class CoreUse {
  public static final CoreUse MACHINE = new CoreUse(Path.of("/proc"));

  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final String ALLOWED = "Cpus_allowed:";

  // Columns of a core's line. The later ones repeat parts of these.
  private static final int IDLE = 4;
  private static final int WAITING_FOR_DISK = 5;
  private static final int LAST = 8;

  private final Path proc;
  private long readNanos = Time.nanos() - PERIOD_NANOS;
  private long busyTicks;
  private long allTicks;
  private double share;

  CoreUse(Path proc) {
    this.proc = proc;
  }

  /** From 0 to 1, since it last looked, which it does at most once a second. It is 0 if unknown. */
  public synchronized double share(long nowNanos) {
    if (nowNanos - readNanos >= PERIOD_NANOS) {
      readNanos = nowNanos;
      try {
        read();
      } catch (IOException | NumberFormatException _) {
        share = 0;
      }
    }
    return share;
  }

  private void read() throws IOException {
    BigInteger allowed =
        Files.readAllLines(proc.resolve("self/status")).stream()
            .filter(line -> line.startsWith(ALLOWED))
            .map(
                line ->
                    new BigInteger(line.substring(ALLOWED.length()).strip().replace(",", ""), 16))
            .findFirst()
            .orElse(BigInteger.ZERO);
    long busy = 0;
    long all = 0;
    for (String line : Files.readAllLines(proc.resolve("stat"))) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] columns = line.split(" ", -1);
        boolean own = allowed.testBit(Integer.parseInt(columns[0].substring("cpu".length())));
        for (int at = 1; own && at <= LAST && at < columns.length; at++) {
          long ticks = Long.parseLong(columns[at]);
          all += ticks;
          busy += at == IDLE || at == WAITING_FOR_DISK ? 0 : ticks;
        }
      }
    }
    share =
        allTicks == 0
            ? 0
            : Math.clamp((double) (busy - busyTicks) / Math.max(1, all - allTicks), 0, 1);
    busyTicks = busy;
    allTicks = all;
  }
}

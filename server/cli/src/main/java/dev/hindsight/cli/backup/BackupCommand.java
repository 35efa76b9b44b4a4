package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.GatewayOptions;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.node.config.Usage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight backup}. */
@Command(
    name = "backup",
    description =
        "Save all stores, while the cluster serves, or add to a backup what has changed since.")
public final class BackupCommand implements Callable<Integer> {
  /** A round is cheap to repeat, and a balancer then finds another gateway. */
  private static final Duration FOLLOWING_SILENCE = Duration.ofSeconds(3);

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(
      paramLabel = "DIR",
      description = "A new or empty folder, or a backup of this cluster.")
  Path path = Path.of("");

  @Option(names = "--store", paramLabel = "S", description = "Only this store.")
  @Nullable String store;

  @Option(names = "--follow", description = "Go on adding the changes, every second.")
  boolean follow;

  @Option(
      names = "--keep",
      paramLabel = "SPAN",
      description =
          "Keep what restores the last SPAN, such as 30d or 12h, and delete older parts. Default: all.")
  @Nullable String keep;

  @Option(
      names = "--verify",
      description =
          "Only read the whole backup, with no cluster, and fail if any of it would not restore.")
  boolean verify;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupFolder folder = new BackupFolder(path);
    if (verify) {
      Usage.require(
          !follow && store == null && keep == null,
          "--verify goes with none of --follow, --store and --keep");
      try (Closeable _ = folder.readers().share()) {
        Verification.run(folder);
      }
      return 0;
    }
    Duration window = keep == null ? null : windowOf(keep);
    try (GatewayClient client = gateway.connect();
        Closeable _ = folder.lock();
        Retention retention = window == null ? null : new Retention(path, window);
        Saver saver =
            new Saver(
                client.givingUpAfter(follow ? FOLLOWING_SILENCE : Saver.LONG_SILENCE),
                folder,
                store)) {
      if (follow) {
        System.out.println("Saving every write in " + folder + ", until stopped.");
        Following.run(
            () -> {
              makeRoom(saver, retention);
              saver.saveRound();
              if (retention != null) {
                saver.trimMeanwhile(retention);
              }
              return true;
            },
            Transfers::mayPass);
        return 0;
      }
      if (Transfers.withRetries(
          "Starting again",
          () -> {
            makeRoom(saver, retention);
            return saver.saveOnce();
          })) {
        System.out.printf("Added the changes: %s has %s.%n", folder, folder.newest().span());
      }
      if (retention != null) {
        try {
          saver.trim(retention);
        } catch (SyntheticBase.ClockIsBehind behind) {
          Retention.warnOf(behind);
        }
      }
    }
    return 0;
  }

  private static void makeRoom(Saver saver, @Nullable Retention retention) throws IOException {
    if (retention != null) {
      saver.makeRoom(retention);
    }
  }

  /** A bare number, or an "m" that was meant as months, would delete far more than was intended. */
  private static Duration windowOf(String span) {
    Usage.require(
        span.matches("[1-9][0-9]{0,4}[dhs]"),
        "--keep takes whole days, hours or seconds, such as 30d or 12h");
    return Duration.parse((span.endsWith("d") ? "P" : "PT") + span);
  }
}

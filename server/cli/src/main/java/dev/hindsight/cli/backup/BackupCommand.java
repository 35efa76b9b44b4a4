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
      names = "--verify",
      description =
          "Only read the whole backup, with no cluster, and fail if any of it would not restore.")
  boolean verify;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupFolder folder = new BackupFolder(path);
    if (verify) {
      Usage.require(!follow && store == null, "--verify goes with neither --follow nor --store");
      Verification.run(folder);
      return 0;
    }
    try (GatewayClient client = gateway.connect();
        Closeable _ = folder.lock();
        Saver saver =
            new Saver(
                client.givingUpAfter(follow ? FOLLOWING_SILENCE : Saver.LONG_SILENCE),
                folder,
                store)) {
      if (follow) {
        System.out.println("Saving every write in " + folder + ", until stopped.");
        Following.run(
            () -> {
              saver.saveRound();
              return true;
            },
            Transfers::mayPass);
      } else if (Transfers.withRetries("Starting again", saver::saveOnce)) {
        System.out.printf("Added the changes: %s has %s.%n", folder, folder.newest().span());
      }
    }
    return 0;
  }
}

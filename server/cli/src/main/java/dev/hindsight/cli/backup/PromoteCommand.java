package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.GatewayOptions;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight promote}. */
@Command(
    name = "promote",
    description =
        "Make a standby a primary, for good. If the old primary answers, stop its writes and fetch its last ones first.")
public final class PromoteCommand implements Callable<Integer> {
  private static final int TRIES_FOR_KEYS = 50;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Duration BRIEF_SILENCE = Duration.ofSeconds(5);
  private static final String STILL_ANSWERS =
      "the old primary runs 0.5.0 or earlier, or has not finished its upgrade from 0.4.0, so it may have gateways of that release, which go on answering from old data. Stop its gateways";

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(
      arity = "0..1",
      paramLabel = "DIR",
      description = "The backup that it follows. What is left of that is applied first.")
  @Nullable Path path;

  @Option(
      names = "--primary",
      paramLabel = "URL",
      description =
          "The old primary's address, where it must answer. Default: the backup's source, or another gateway of that cluster.")
  @Nullable String primaryUrl;

  @Option(
      names = "--primary-token-file",
      paramLabel = "FILE",
      description = "A file that holds a token of the old primary, with admin on '*'.")
  @Nullable Path primaryTokenFile;

  @Option(
      names = "--primary-authority",
      paramLabel = "FILE",
      description = "The old primary's authority.pem. Default: that of --authority.")
  @Nullable Path primaryAuthority;

  @Option(
      names = "--leave-primary",
      description = "Do not stop the old primary, as in a drill. It goes on taking writes.")
  boolean leavePrimary;

  @Option(
      names = "--force",
      description =
          "Only let the cluster take writes, as it is: even with a store down or missing, or retired.")
  boolean force;

  @Override
  public Integer call() throws IOException {
    Usage.require(!force || path == null, "--force applies nothing; leave out the folder");
    try (GatewayClient client = gateway.connect().givingUpAfter(StandbyClient.FIRST_SILENCE)) {
      Standby state =
          Transfers.withRetries("Trying again", () -> promote(new StandbyClient(client)));
      if (state.keysThrough() != state.version()) {
        System.err.println(
            "The follower stopped before the idempotency keys of its last step, so a repeat of those writes would apply again.");
      }
      System.out.println(
          "The cluster takes writes. It was promoted when it held "
              + StandbyClient.holding(state)
              + ".");
    }
    return 0;
  }

  private Standby promote(StandbyClient standby) throws IOException {
    Standby first = standby.status().required();
    if (!force) {
      Usage.require(!first.isRetired(), Standby.RETIREMENT + "; --force lets it take them again");
      if (first.following()) {
        catchUp(standby);
      }
      if (leavePrimary) {
        requireNoneAnswersInRetirement(standby);
      } else {
        takeOver(standby);
      }
    }
    AtomicInteger tries = new AtomicInteger();
    return standby.advance(
        status -> {
          Standby state = status.required();
          Usage.require(
              force || !state.awaitsRefill(),
              "the standby has given up data, and has not been refilled; give its backup's folder, or --force to promote it as it is");
          if (state.keysThrough() != state.version() && tries.incrementAndGet() < TRIES_FOR_KEYS) {
            // A follower that is alive sends them next.
            Fiber.sleepNanos(PAUSE_NANOS);
          } else {
            standby.move(
                state,
                new Standby(
                    false, state.era(), state.version(), state.keysThrough(), state.millis()));
          }
          return true;
        });
  }

  /** It fails before the old primary is stopped, if the standby cannot take its place. */
  private void catchUp(StandbyClient standby) throws IOException {
    standby.status().requireAvailable();
    if (path == null) {
      return;
    }
    BackupFolder folder = new BackupFolder(path);
    try {
      Follower follower = new Follower(standby.client(), folder);
      if (follower.isPastBackup(standby.status())) {
        System.err.println("The standby is past the end of " + folder + ", which adds nothing.");
      } else {
        follower.catchUp();
      }
    } catch (Damaged damage) {
      throw Usage.error(
          "%s. The standby holds %s, and would lack the later ones%s. Mend the folder, or leave it out to promote without them"
              .formatted(
                  damage.getMessage(),
                  StandbyClient.holding(standby.status().required()),
                  damage.intactThrough < 0
                      ? ""
                      : " through version " + folder.newest().head().through()));
    }
  }

  /** Stops the old primary if it answers, and fetches its last writes unless it is too late. */
  private void takeOver(StandbyClient standby) throws IOException {
    StandbyClient.Status status = standby.status();
    Standby state = status.required();
    List<String> addresses = addressesOfPrimary(status);
    if (addresses.isEmpty()) {
      System.err.println(
          "The old primary is not stopped, since its address is not known; give --primary.");
      return;
    }
    List<GatewayClient> clients = new ArrayList<>();
    try {
      for (String url : standby.withoutOwnGateways(addresses)) {
        clients.add(connect(url));
      }
      switch (new PrimarySearch(state.era())
          .among(clients.getFirst(), clients.subList(1, clients.size()))) {
        case PrimarySearch.Found(GatewayClient client) -> takeOver(standby, state, client);
        case PrimarySearch.Doubt(String url, Exception failure) ->
            throw cannotTakeOver(url, Usage.describe(failure), state);
        case PrimarySearch.Absent(String reason) -> {
          if (primaryUrl != null) {
            throw cannotTakeOver(primaryUrl, reason, state);
          }
          System.err.printf(
              "The old primary cannot be stopped: %s. If it returns, run this command again.%n",
              reason);
        }
      }
    } finally {
      clients.forEach(GatewayClient::close);
    }
  }

  private List<String> addressesOfPrimary(StandbyClient.Status status) {
    return primaryUrl == null ? status.primary() : List.of(primaryUrl);
  }

  /** A primary that is left alone may have been retired by an earlier run, and not be stopped. */
  private void requireNoneAnswersInRetirement(StandbyClient standby) throws IOException {
    StandbyClient.Status status = standby.status();
    List<CompletableFuture<Void>> checks = new ArrayList<>();
    for (String url : addressesOfPrimary(status)) {
      IORunnable check =
          () -> {
            try (GatewayClient client = connect(url)) {
              Usage.require(
                  !new OldPrimary(client.givingUpAfter(BRIEF_SILENCE))
                      .answersInRetirement(status.required().era()),
                  STILL_ANSWERS + ", such as the one at " + url + ", and run this again");
            }
          };
      checks.add(CompletableFuture.runAsync(check.asRunnable(), Thread::startVirtualThread));
    }
    checks.forEach(Fiber::await);
  }

  private GatewayClient connect(String url) throws IOException {
    return new GatewayClient(
            url,
            primaryTokenFile == null ? null : TextFiles.read(primaryTokenFile),
            primaryAuthority == null ? gateway.authority() : primaryAuthority)
        .givingUpAfter(StandbyClient.FIRST_SILENCE);
  }

  private static void takeOver(StandbyClient standby, Standby state, GatewayClient client) {
    OldPrimary primary = new OldPrimary(client);
    boolean fallsSilent;
    try {
      fallsSilent = Transfers.withRetries("Trying again", primary::fallsSilent);
      Transfers.withRetries(
          "Trying again",
          () -> {
            primary.retire(standby);
            primary.handOver(standby);
            return true;
          });
    } catch (IOException | HindsightException failure) {
      if (failure instanceof HindsightException known && known.code() == ErrorCode.UNKNOWN_STORE) {
        throw known;
      }
      throw cannotTakeOver(client.url(), Usage.describe(failure), state);
    }
    if (!state.following()) {
      System.err.printf(
          "If it has writes that this cluster lacks, 'hindsight changes --url %s --since %d' prints them.%n",
          client.url(), state.version());
    }
    Usage.require(
        fallsSilent,
        STILL_ANSWERS
            + (state.following()
                ? ", and then run this again with --leave-primary added. The standby has all its writes, and neither cluster takes any until then"
                : ""));
  }

  private static HindsightException cannotTakeOver(String url, String reason, Standby state) {
    return Usage.error(
        "cannot take over from the old primary at %s: %s. Run this again, with --primary-token-file if it needs a token, or with --leave-primary to do without its writes after version %d. Then stop the old primary, or run this once more without that option"
            .formatted(url, reason.replace("--authority", "--primary-authority"), state.version()));
  }
}

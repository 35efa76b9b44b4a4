package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hindsight changes}. */
@Command(name = "changes", description = "Print the writes after a version, as RDF Patch.")
public final class ChangesCommand implements Callable<Integer> {
  private static final int WAIT_SECONDS = 20;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A shorter write is printed only once it is whole. */
  private static final int HELD_CHARACTERS = 1 << 20;

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Option(
      names = "--since",
      paramLabel = "VERSION",
      description = "The last version that you have.")
  @Nullable Long start;

  @Option(
      names = "--undelete",
      paramLabel = "VERSION",
      description =
          "Instead, a patch that adds what this write deleted, unless a later one overrides it.")
  @Nullable Long undelete;

  @Option(
      names = "--replay-after",
      paramLabel = "VERSION",
      description =
          "Instead, the later writes, for a store that is taken back to just before this one.")
  @Nullable Long replayAfter;

  @Option(
      names = "--era",
      paramLabel = "ERA",
      description =
          "The era that came with that version. Fails if the cluster has another history.")
  @Nullable Long era;

  @Option(names = "--until", paramLabel = "VERSION", description = "Stop at this version.")
  @Nullable Long until;

  @Option(names = "--store", paramLabel = "S", description = "Only this store.")
  @Nullable String store;

  @Option(
      names = "--follow",
      description = "Go on with new writes, also through faults that may pass.")
  boolean follow;

  private final StringBuilder unprinted = new StringBuilder();

  /** How much of that is whole writes. */
  private int whole;

  private boolean printedPart;
  private boolean answered;
  private long since;

  @Override
  public Integer call() throws IOException {
    Usage.require(
        Stream.of(start, undelete, replayAfter).filter(Objects::nonNull).count() == 1,
        "give --since VERSION, or else either --undelete or --replay-after");
    try (GatewayClient client =
        gateway
            .connect()
            .givingUpAfter(
                follow ? Duration.ofSeconds(WAIT_SECONDS + 10) : Duration.ofMinutes(5))) {
      if (start == null) {
        printRepair(client);
        return 0;
      }
      since = start;
      do {
        try {
          read(client);
        } catch (HindsightException failure) {
          abandonWrite();
          if (!follow || !answered || !Transfers.mayPass(failure)) {
            throw new IOException(
                (answered ? "stopped after version " + since + ": " : "") + failure.getMessage(),
                failure);
          }
          System.err.println("Asking again after version " + since + ": " + failure.getMessage());
          Fiber.sleepNanos(RETRY_NANOS);
        }
      } while (follow && (until == null || since < until));
    } catch (UncheckedIOException failure) {
      throw requireNonNull(failure.getCause());
    }
    System.err.println("To go on from here, give --since " + since + " --era " + era + ".");
    System.err.println("These are the changes through version " + since + ".");
    return 0;
  }

  private void printRepair(GatewayClient client) throws IOException {
    Usage.require(
        !follow && until == null && era == null,
        "--follow, --until and --era go only with --since");
    RepairPatch patch =
        new RepairPatch(
            client,
            store,
            undelete != null ? undelete : requireNonNull(replayAfter),
            undelete != null ? StandingWrites.Way.UNDELETE : StandingWrites.Way.REPLAY,
            line -> add(line, since));
    patch.print();
    print(whole);
    patch.requireExact();
  }

  /** An answer from another era than the last is taken only if the gateway has checked that. */
  private ChangesAnswer ask(GatewayClient client) throws IOException {
    ChangesAnswer answer = ask(client, answered ? null : era);
    if (answered && !Objects.equals(era, answer.era())) {
      answer.close();
      return ask(client, era);
    }
    return answer;
  }

  private ChangesAnswer ask(GatewayClient client, @Nullable Long checkedEra) {
    int wait = follow && answered ? WAIT_SECONDS : 0;
    return new ChangesAnswer(
        client, "since", since, "era", checkedEra, "until", until, "store", store, "wait", wait);
  }

  private void read(GatewayClient client) throws IOException {
    try (ChangesAnswer stream = ask(client)) {
      answered = true;
      era = stream.era();
      long version = since;
      for (ChangeLine line = stream.nextLine(); line != null; line = stream.nextLine()) {
        version = line.kind() == ChangeLine.Kind.VERSION ? line.version() : version;
        add(line, version);
      }
      print(whole);
      since = stream.through();
    }
  }

  /** The line itself is held, since a cut may have shortened it. */
  private void add(ChangeLine line, long version) {
    boolean commits = line.kind() == ChangeLine.Kind.COMMIT;
    if (unprinted.length() >= HELD_CHARACTERS && (line.isQuad() || commits)) {
      printedPart = whole == 0;
      print(printedPart ? unprinted.length() : whole);
    }
    unprinted.append(line.text()).append('\n');
    if (commits) {
      whole = unprinted.length();
      printedPart = false;
      since = version;
    }
  }

  private void abandonWrite() {
    unprinted.setLength(whole);
    print(unprinted.append(printedPart ? "TA .\n" : "").length());
    printedPart = false;
  }

  private void print(int characters) {
    byte[] bytes = unprinted.substring(0, characters).getBytes(UTF_8);
    System.out.write(bytes, 0, bytes.length);
    if (System.out.checkError()) {
      throw new UncheckedIOException(new IOException("cannot write to standard output"));
    }
    unprinted.delete(0, characters);
    whole = 0;
  }
}

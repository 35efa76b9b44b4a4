package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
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
      required = true,
      paramLabel = "VERSION",
      description = "The last version that you have.")
  long since;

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

  @Override
  public Integer call() throws IOException {
    try (GatewayClient client =
        gateway
            .connect()
            .givingUpAfter(
                follow ? Duration.ofSeconds(WAIT_SECONDS + 10) : Duration.ofMinutes(5))) {
      do {
        try {
          read(client);
        } catch (HindsightException failure) {
          abandonWrite();
          if (!follow || !answered || !mayPass(failure)) {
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
    System.err.println("These are the changes through version " + since + ".");
    return 0;
  }

  private static boolean mayPass(HindsightException failure) {
    return failure.code() != ErrorCode.VERSION_GONE && Transfers.mayPass(failure);
  }

  private void read(GatewayClient client) throws IOException {
    int wait = follow && answered ? WAIT_SECONDS : 0;
    try (ChangesAnswer stream =
        new ChangesAnswer(client, "since", since, "until", until, "store", store, "wait", wait)) {
      answered = true;
      long version = since;
      for (String line = stream.nextLine(); line != null; line = stream.nextLine()) {
        version =
            line.startsWith("H version ")
                ? Long.parseLong("0" + line.replaceAll("\\D", ""))
                : version;
        add(line, version);
      }
      print(whole);
      since = stream.through();
    }
  }

  /** The line itself is held, since a cut may have shortened it. */
  private void add(String line, long version) {
    if (unprinted.length() >= HELD_CHARACTERS && !line.startsWith("H") && !line.startsWith("TX")) {
      printedPart = whole == 0;
      print(printedPart ? unprinted.length() : whole);
    }
    unprinted.append(line).append('\n');
    if (line.equals("TC .")) {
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

package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight backup}. */
@Command(name = "backup", description = "Save one version of all stores, while the cluster serves.")
public final class BackupCommand implements Callable<Integer> {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int ATTEMPTS = 5;
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
  Path folder = Path.of("");

  @Option(names = "--store", paramLabel = "S", description = "Only this store.")
  @Nullable String store;

  @Override
  public Integer call() throws IOException {
    Usage.require(Folders.list(Folders.create(folder)).isEmpty(), folder + " is not empty");
    Path data = folder.resolve(Backup.DATA);
    try (GatewayClient client = gateway.connect()) {
      Backup.stores(client, store); // Refuses too weak a token before any work.
      Files.createFile(
          data, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Backup backup;
      try {
        // Replicas give rows in different orders, so a broken export starts again, on a new
        // version.
        backup = withRetries("Starting again", () -> save(client, data));
      } catch (IOException | RuntimeException failure) {
        Files.deleteIfExists(data);
        throw failure;
      }
      backup.write(folder);
      System.out.printf(
          "Saved version %d of %s in %s (%,.1f MB).%n",
          backup.version(),
          String.join(", ", backup.graphs().keySet()),
          folder,
          backup.bytes() / 1e6);
    }
    return 0;
  }

  private interface Step<T> {
    T run() throws IOException;
  }

  /** Repeats a step while the cluster, or a balancer before it, has a fault that may pass. */
  private static <T> T withRetries(String notice, Step<T> step) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return step.run();
      } catch (HindsightException failure) {
        if (attempt == ATTEMPTS || !Set.of(429, 502, 503).contains(failure.code().httpStatus())) {
          throw failure;
        }
        System.err.println(notice + ": " + failure.getMessage());
        Fiber.sleepNanos(FIRST_PAUSE_NANOS << attempt);
      }
    }
  }

  private Backup save(GatewayClient client, Path data) throws IOException {
    Export body = transfer(() -> new Export(client, store));
    try (body;
        Progress progress = new Progress();
        OutputStream out =
            new GZIPOutputStream(Files.newOutputStream(data), BUFFER_BYTES) {
              {
                def.setLevel(Deflater.BEST_SPEED);
              }
            }) {
      byte[] buffer = new byte[BUFFER_BYTES];
      Step<Integer> read = () -> body.read(buffer);
      for (int count = transfer(read); count >= 0; count = transfer(read)) {
        out.write(buffer, 0, count);
        progress.show(() -> "Saved %,.1f MB".formatted(data.toFile().length() / 1e6));
      }
    }
    // A later list covers every graph in the data, unless a store has left it or given up its
    // prefixes.
    JsonNode listing =
        withRetries("Asking again", () -> transfer(() -> client.json(client.request("/stores"))));
    Map<String, JsonNode> stores = Backup.stores(listing, store);
    if (store == null && listing.path("lastDrop").asLong() > body.version()) {
      throw new HindsightException(ErrorCode.NOT_READY, "a store was dropped during the backup");
    }
    if (stores.values().stream().anyMatch(each -> each.path("emptied").asLong() > body.version())) {
      throw new HindsightException(ErrorCode.NOT_READY, "a store was emptied during the backup");
    }
    JsonNode keys = keys(client, body.version());
    return Backup.of(body.version(), Files.size(data), stores, keys).among(listing);
  }

  private JsonNode keys(GatewayClient client, long version) {
    try {
      JsonNode keys =
          transfer(() -> client.json(client.request("/keys", "version", version, "store", store)));
      return store == null || keys.has("stores") ? keys : MissingNode.getInstance();
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      System.err.println("This gateway's release gives no idempotency keys; none are saved.");
      return MissingNode.getInstance();
    }
  }

  /** Tells a broken transfer, which may pass, from a failure to write the file. */
  private static <T> T transfer(Step<T> step) {
    try {
      return step.run();
    } catch (IOException failure) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE, "the backup broke off: " + Usage.describe(failure), failure);
    }
  }
}

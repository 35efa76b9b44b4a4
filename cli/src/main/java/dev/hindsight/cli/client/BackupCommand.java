package dev.hindsight.cli.client;

import dev.hindsight.cli.config.Usage;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code hindsight backup}. */
@Command(name = "backup", description = "Save one version of all stores, while the cluster serves.")
public final class BackupCommand implements Callable<Integer> {
  private static final int BUFFER_BYTES = 256 << 10;

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
  Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    Usage.require(Folders.list(Folders.create(folder)).isEmpty(), folder + " is not empty");
    Path data = folder.resolve(Backup.DATA);
    try (GatewayClient client = gateway.connect()) {
      HttpResponse<InputStream> response = ExportCommand.export(client);
      try (InputStream body = response.body()) {
        save(body, data);
      } catch (IOException failure) {
        Files.deleteIfExists(data);
        throw new IOException("the backup broke off: " + Usage.describe(failure), failure);
      }
      long version = response.headers().firstValueAsLong("Hindsight-Version").orElseThrow();
      // A graph never changes its home, so a later list covers every graph in the data.
      Backup backup = new Backup(Backup.FORMAT, version, Files.size(data), Backup.graphsOf(client));
      backup.write(folder);
      System.out.printf(
          "Saved version %d of %s in %s (%,.1f MB).%n",
          version, String.join(", ", backup.graphs().keySet()), folder, backup.bytes() / 1e6);
    }
    return 0;
  }

  private static void save(InputStream body, Path file) throws IOException {
    try (Progress progress = new Progress();
        OutputStream out =
            new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES) {
              {
                def.setLevel(Deflater.BEST_SPEED);
              }
            }) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
        out.write(buffer, 0, count);
        progress.show(() -> "Saved %,.1f MB".formatted(file.toFile().length() / 1e6));
      }
    }
  }
}

package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.rdf.EndMark;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/** One answer of {@code /changes}. Reading fails unless it ends with its mark. */
final class FeedAnswer implements AutoCloseable {
  private final long askedMillis = System.currentTimeMillis();
  private final HttpResponse<InputStream> response;
  private final BufferedReader lines;
  private boolean ended;

  /** Of one store, or for null of all. */
  FeedAnswer(GatewayClient client, @Nullable String store, long since) {
    response =
        Transfers.remote(
            () ->
                client.send(
                    client.request(
                        "/changes",
                        "since",
                        since,
                        "store",
                        store,
                        "all-stores",
                        store == null,
                        "end-mark",
                        true)));
    lines = Gzip.reader(response.body());
  }

  /** It has every write that was acknowledged by this time of day. */
  long askedMillis() {
    return askedMillis;
  }

  long through() {
    return response.headers().firstValueAsLong("Hindsight-Version").orElseThrow();
  }

  /** That of the cluster which has answered. */
  long era() {
    return response.headers().firstValueAsLong("Hindsight-Era").orElseThrow();
  }

  /** Null at the end. */
  @Nullable String nextLine() {
    try {
      String line = ended ? null : lines.readLine();
      if (ended || (line != null && !line.startsWith("#"))) {
        return line;
      }
      if (!EndMark.ofChanges(through()).equals(line + "\n") || lines.read() >= 0) {
        throw new IOException("the changes lack the gateway's end mark");
      }
      ended = true;
      return null;
    } catch (IOException failure) {
      throw Transfers.brokeOff(failure);
    }
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}

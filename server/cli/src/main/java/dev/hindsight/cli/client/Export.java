package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.gateway.sources.AgeGate;
import dev.hindsight.rdf.EndMark;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The quads of one version. Reading fails unless they end with their {@link EndMark}. */
public final class Export extends InputStream {
  private static final int MAX_MARK_BYTES = 64;

  private final HttpResponse<InputStream> response;
  private long quads;
  private boolean atLineStart = true;
  private boolean ended;

  /**
   * @param store the only one, or null for all
   * @param version null for the newest
   */
  public Export(GatewayClient client, @Nullable String store, @Nullable Long version)
      throws IOException {
    response =
        client.send(
            client
                .request("/data", "end-mark", true, "only-store", store, "version", version)
                .header("Accept", "application/n-quads"));
  }

  /** An export of the stores as they are, however long ago their sources were refreshed. */
  public static Export forBackup(
      GatewayClient client, @Nullable String store, @Nullable Long version) throws IOException {
    return new Export(client.with(Map.of(AgeGate.ANY_AGE.toString(), "true")), store, version);
  }

  public long version() {
    return response.headers().firstValueAsLong("Hindsight-Version").orElseThrow();
  }

  /** That of the cluster which has answered. A gateway of release 0.4.0 does not say. */
  public OptionalLong era() {
    return response.headers().firstValueAsLong(PatchAnswer.ERA);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (ended) {
      return -1;
    }
    int count = response.body().read(into, offset, length);
    if (count < 0) {
      throw cutShort();
    }
    for (int at = offset; at < offset + count; at++) {
      if (atLineStart && into[at] == '#') {
        checkMark(Arrays.copyOfRange(into, at, offset + count));
        return at == offset ? -1 : at - offset;
      }
      atLineStart = into[at] == '\n';
      quads += atLineStart ? 1 : 0;
    }
    return count;
  }

  private void checkMark(byte[] start) throws IOException {
    String rest = new String(response.body().readNBytes(MAX_MARK_BYTES), UTF_8);
    if (!EndMark.after(quads).equals(new String(start, UTF_8) + rest)) {
      throw cutShort();
    }
    ended = true;
  }

  private IOException cutShort() {
    return new IOException(
        "the export is incomplete: its %,d quads lack the gateway's end mark".formatted(quads));
  }

  @Override
  public void close() throws IOException {
    response.body().close();
  }
}

package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Time;
import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.rdf.EndMark;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One answer of {@code /changes}. Reading fails unless it ends with its mark. */
public final class ChangesAnswer implements AutoCloseable {
  private final long askedMillis = Time.epochMillis();
  private final HttpResponse<InputStream> response;
  private final BufferedReader lines;
  private boolean ended;

  public ChangesAnswer(GatewayClient client, @Nullable Object... namesAndValues) {
    Object[] parameters =
        Stream.concat(Stream.of(namesAndValues), Stream.of("end-mark", true)).toArray();
    response = Transfers.remote(() -> client.send(client.request("/changes", parameters)));
    lines = new BufferedReader(new InputStreamReader(response.body(), UTF_8));
  }

  /** It has every write that was acknowledged by this time of day. */
  public long askedMillis() {
    return askedMillis;
  }

  public long through() {
    return response.headers().firstValueAsLong("Hindsight-Version").orElseThrow();
  }

  /** The era of the cluster which has answered. */
  public long era() {
    return response.headers().firstValueAsLong(PatchAnswer.ERA).orElse(0);
  }

  /** See {@link PatchAnswer#KEYS_ENDED}. It is 0 if the cluster never has. */
  public long keysEnded() {
    return response.headers().firstValueAsLong(PatchAnswer.KEYS_ENDED).orElse(0);
  }

  void forEachLine(Consumer<ChangeLine> action) {
    for (ChangeLine line = nextLine(); line != null; line = nextLine()) {
      action.accept(line);
    }
  }

  /** Null at the end. */
  public @Nullable ChangeLine nextLine() {
    try {
      String line = ended ? null : lines.readLine();
      if (ended || (line != null && !line.startsWith("#"))) {
        return line == null ? null : ChangeLine.of(line);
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

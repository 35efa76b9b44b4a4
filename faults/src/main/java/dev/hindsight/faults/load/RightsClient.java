package dev.hindsight.faults.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.model.Requests;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Asks with tokens for some stores only. To each, the other stores must be empty. */
final class RightsClient {
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Token(String name, String secret) {}

  private final Gateways gateways;
  private final Recorder recorder;
  private final Requests requests;
  private final Map<Integer, Token> byHidden = new ConcurrentHashMap<>();
  private final AtomicLong numbers = new AtomicLong();

  RightsClient(Gateways gateways, Recorder recorder, Requests requests) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.requests = requests;
  }

  /** Makes the tokens that it lacks: all at first, and again after a rebuild of the ledger. */
  synchronized boolean makeTokens() throws IOException, InterruptedException {
    List<Integer> masks = requests.homes().hiddenMasks();
    for (int hidden : masks.subList(1, masks.size())) {
      if (!byHidden.containsKey(hidden)) {
        String name = requests.tokenName(numbers.incrementAndGet()) + "-some";
        String rights =
            JSON.writeValueAsString(Map.of("name", name, "read", requests.homes().shown(hidden)));
        Gateways.Text reply = gateways.manage(gateways.choose(), "POST", "/tokens", rights);
        if (!reply.exchange().succeeded()) {
          return false;
        }
        byHidden.put(hidden, new Token(name, JSON.readTree(reply.body()).path("token").asText()));
      }
    }
    return true;
  }

  /** One gateway gets the same text with all rights and with some, so its caches hold both. */
  boolean ask(View view, int hidden, Mode mode) throws InterruptedException {
    int gateway = gateways.choose();
    recorder.read(gateway, view, mode);
    Token token = byHidden.get(hidden);
    View limited = new View(view.shape(), view.key(), hidden);
    if (token != null
        && recorder.readAs(token.secret(), gateway, limited, mode).exchange().status() == 401) {
      byHidden.remove(hidden, token);
    }
    return true;
  }

  void revokeTokens() throws InterruptedException {
    for (Token token : byHidden.values()) {
      gateways.manage(gateways.choose(), "DELETE", "/tokens/" + token.name(), "");
    }
  }
}

package dev.hindsight.faults.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.TokenRequest;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.model.Requests;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Asks with tokens for some stores only. To each, the other stores must be empty. */
final class RightsClient {
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Token(long number, String name, String secret) {}

  private final Gateways gateways;
  private final Recorder recorder;
  private final Requests requests;
  private final Map<Integer, Token> byHidden = new ConcurrentHashMap<>();
  private final AtomicLong numbers = new AtomicLong();

  /** Its tokens have negative numbers here, apart from those of {@link TokenClient}. */
  private final Collection<TokenRequest> sent = new ConcurrentLinkedQueue<>();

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
        long number = numbers.incrementAndGet();
        String name = requests.tokenName(number) + "-some";
        String rights =
            JSON.writeValueAsString(Map.of("name", name, "read", requests.homes().shown(hidden)));
        Gateways.Text reply = gateways.manage(gateways.choose(), "POST", "/tokens", rights);
        sent.add(new TokenRequest(-number, TokenRequest.Verb.MAKE, reply.exchange()));
        if (!reply.exchange().succeeded()) {
          return false;
        }
        byHidden.put(
            hidden, new Token(-number, name, JSON.readTree(reply.body()).path("token").asText()));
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
    if (token != null) {
      Exchange exchange = recorder.readAs(token.secret(), gateway, limited, mode).exchange();
      if (exchange.status() == 401) {
        sent.add(new TokenRequest(token.number(), TokenRequest.Verb.QUERY, exchange));
        byHidden.remove(hidden, token);
      }
    }
    return true;
  }

  /** The making of each token, and each time that one was not known. */
  List<TokenRequest> tokenRequests() {
    return List.copyOf(sent);
  }

  void revokeTokens() throws InterruptedException {
    for (Token token : byHidden.values()) {
      gateways.manage(gateways.choose(), "DELETE", "/tokens/" + token.name(), "");
    }
  }
}

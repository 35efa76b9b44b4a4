package dev.hindsight.faults.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.RuleRequest;
import dev.hindsight.faults.history.TokenRequest;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.model.Requests;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Uses tokens for some stores only. To one that may read only those, the others must be empty. One
 * that may write only those must change nothing by a write that also touches the others.
 */
final class RightsClient {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** So many entries in a row have quads in each store that a token may lack. */
  static final int WIDE_ENTRIES = 4;

  /** What a token lacks: the right to write the stores of a mask, or to read them. */
  private record Lack(int hidden, boolean writes) {}

  private record Token(long number, String name, String secret) {}

  private final Gateways gateways;
  private final Recorder recorder;
  private final Requests requests;
  private final Map<Lack, Token> tokens = new ConcurrentHashMap<>();
  private final AtomicLong numbers = new AtomicLong();

  /** Its tokens have negative numbers here, apart from those of {@link TokenClient}. */
  private final Collection<TokenRequest> sent = new ConcurrentLinkedQueue<>();

  private final Collection<RuleRequest> forbidden = new ConcurrentLinkedQueue<>();

  RightsClient(Gateways gateways, Recorder recorder, Requests requests) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.requests = requests;
  }

  /** Makes the tokens that it lacks: all at first, and again after a forced start. */
  synchronized boolean makeTokens(boolean writes) throws IOException, InterruptedException {
    List<Integer> masks = requests.homes().hiddenMasks();
    for (int hidden : masks.subList(1, masks.size())) {
      Lack lack = new Lack(hidden, writes);
      if (!tokens.containsKey(lack)) {
        long number = numbers.incrementAndGet();
        String name = requests.tokenName(number) + "-some";
        List<String> shown = requests.homes().shown(hidden);
        String rights =
            JSON.writeValueAsString(
                writes
                    ? Map.of("name", name, "read", List.of("*"), "write", shown)
                    : Map.of("name", name, "read", shown));
        Gateways.Text reply = gateways.manage(gateways.choose(), "POST", "/tokens", rights);
        sent.add(new TokenRequest(-number, TokenRequest.Verb.MAKE, reply.exchange()));
        if (!reply.exchange().succeeded()) {
          return false;
        }
        tokens.put(
            lack, new Token(-number, name, JSON.readTree(reply.body()).path("token").asText()));
      }
    }
    return true;
  }

  /** The secret of the token which may not read these stores, unless it has ended. */
  Optional<String> secretOfReader(int hidden) {
    return Optional.ofNullable(tokens.get(new Lack(hidden, false))).map(Token::secret);
  }

  /** One gateway gets the same text with all rights and with some, so its caches hold both. */
  boolean ask(View view, int hidden, Mode mode) throws InterruptedException {
    int gateway = gateways.choose();
    recorder.read(gateway, view, mode);
    View limited = new View(view.shape(), view.key(), hidden);
    return asReader(hidden, secret -> recorder.readAs(secret, gateway, limited, mode));
  }

  interface Reading {
    Read with(String secret) throws InterruptedException;
  }

  /** Reads with the token that lacks some stores, unless that has ended. */
  boolean asReader(int hidden, Reading reading) throws InterruptedException {
    Lack lack = new Lack(hidden, false);
    Token token = tokens.get(lack);
    if (token != null) {
      Exchange exchange = reading.with(token.secret()).exchange();
      if (exchange.status() == 401) {
        sent.add(new TokenRequest(token.number(), TokenRequest.Verb.QUERY, exchange));
        tokens.remove(lack, token);
      }
    }
    return true;
  }

  /**
   * Sends a write that its token may make only in part, and then one that it may make.
   *
   * @param fresh entries that nobody else writes
   */
  boolean write(int hidden, Range fresh, SplittableRandom random) throws InterruptedException {
    Lack lack = new Lack(hidden, true);
    Token token = tokens.get(lack);
    if (token == null) {
      return false;
    }
    Range lasting = new Range(1, WIDE_ENTRIES);
    int account = Integer.numberOfTrailingZeros(hidden);
    List<Change> changes =
        List.of(
            new Change.Swap(fresh, Range.EMPTY),
            new Change.Swap(Range.EMPTY, lasting),
            new Change.Load(fresh),
            new Change.Unload(lasting),
            new Change.Transfer(account, account + 1, 1));
    Change change = changes.get(random.nextInt(changes.size()));
    Exchange exchange = recorder.writeUnrecorded(token.secret(), change);
    if (exchange.status() != 401) {
      forbidden.add(
          new RuleRequest(
              change.isBulk() ? RuleRequest.Verb.FORBIDDEN_LOAD : RuleRequest.Verb.FORBIDDEN,
              change + " without the stores of mask " + hidden,
              exchange));
      String update = requests.tokenUpdate(token.number(), Integer.numberOfTrailingZeros(~hidden));
      exchange = gateways.present(gateways.choose(), token.secret(), "update", update);
    }
    sent.add(new TokenRequest(token.number(), TokenRequest.Verb.UPDATE, exchange));
    return exchange.status() != 401 || tokens.remove(lack, token);
  }

  /** The making of each token, its allowed writes, and each time that one was not known. */
  List<TokenRequest> tokenRequests() {
    return List.copyOf(sent);
  }

  List<RuleRequest> forbiddenWrites() {
    return List.copyOf(forbidden);
  }

  void revokeTokens() throws InterruptedException {
    for (Token token : tokens.values()) {
      gateways.manage(gateways.choose(), "DELETE", "/tokens/" + token.name(), "");
    }
  }
}

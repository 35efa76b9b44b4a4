package dev.hindsight.faults.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.TokenRequest;
import dev.hindsight.faults.history.TokenRequest.Verb;
import dev.hindsight.faults.model.Requests;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Makes and revokes tokens, and presents each to every gateway, at once and long after. */
final class TokenClient {
  /** A token so lives through an episode or two. */
  private static final int KEPT_TOKENS = 20;

  private record Token(long number, String secret) {}

  private final Gateways gateways;
  private final Requests requests;
  private final AtomicLong numbers = new AtomicLong();
  private final List<Token> made = new CopyOnWriteArrayList<>();
  private final Queue<Token> live = new ConcurrentLinkedQueue<>();
  private final Collection<TokenRequest> sent = new ConcurrentLinkedQueue<>();

  TokenClient(Gateways gateways, Requests requests) {
    this.gateways = gateways;
    this.requests = requests;
  }

  boolean step(SplittableRandom random) throws IOException, InterruptedException {
    Token token = make(numbers.incrementAndGet());
    if (token != null) {
      live.add(token);
    }
    if (live.size() > KEPT_TOKENS) {
      revokeOldest();
    }
    if (!made.isEmpty()) {
      present(made.get(random.nextInt(made.size())));
    }
    return true;
  }

  /** Makes a token that is presented only by queries, and revokes it. It changes no shard. */
  void makeAndRevoke() throws IOException, InterruptedException {
    long number = numbers.incrementAndGet();
    Token token = make(writes(number) ? numbers.incrementAndGet() : number);
    if (token != null) {
      revoke(token);
    }
  }

  private @Nullable Token make(long number) throws IOException, InterruptedException {
    String rights =
        """
        {"name": "%s", "read": ["*"], "write": ["%s"]}"""
            .formatted(requests.tokenName(number), requests.stores().getFirst());
    Gateways.Text reply = gateways.manage(gateways.choose(), "POST", "/tokens", rights);
    sent.add(new TokenRequest(number, Verb.MAKE, reply.exchange()));
    if (reply.exchange().succeeded()) {
      Token token =
          new Token(number, new ObjectMapper().readTree(reply.body()).path("token").asText());
      made.add(token);
      present(token);
      return token;
    }
    return null;
  }

  private static boolean writes(long number) {
    return number % 4 == 0;
  }

  private void revokeOldest() throws InterruptedException {
    Token token = live.poll();
    if (token != null) {
      revoke(token);
    }
  }

  /** It is presented just before, so that any gateway which would remember it does. */
  private void revoke(Token token) throws InterruptedException {
    present(token);
    String path = "/tokens/" + requests.tokenName(token.number());
    Exchange exchange = gateways.manage(gateways.choose(), "DELETE", path, "").exchange();
    TokenRequest revocation = new TokenRequest(token.number(), Verb.REVOKE, exchange);
    sent.add(revocation);
    present(token);
    if (!revocation.confirmsRevocation()) {
      live.add(token);
    }
  }

  /** The query is always the same, so that its answer is in the cache. */
  private void present(Token token) throws InterruptedException {
    Verb verb = writes(token.number()) ? Verb.UPDATE : Verb.QUERY;
    String kind = verb == Verb.QUERY ? "query" : "update";
    String text =
        verb == Verb.QUERY ? requests.tokenQuery() : requests.tokenUpdate(token.number(), 0);
    for (int gateway : gateways.inUse()) {
      if (gateways.inUse().contains(gateway)) {
        Exchange exchange = gateways.present(gateway, token.secret(), kind, text);
        sent.add(new TokenRequest(token.number(), verb, exchange));
      }
    }
  }

  /** Presents every token once more, revokes those that are left, and gives the record. */
  List<TokenRequest> finish(boolean clusterAnswers) throws InterruptedException {
    if (clusterAnswers) {
      for (Token token : made) {
        present(token);
      }
      for (int left = live.size(); left > 0; left--) {
        revokeOldest();
      }
    }
    return List.copyOf(sent);
  }
}

package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Budget;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Conditions;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Response;
import dev.hindsight.gateway.named.Definitions;
import dev.hindsight.gateway.named.Definitions.Definition;
import dev.hindsight.gateway.named.NamedQuery;
import dev.hindsight.gateway.named.OpenApi;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.gateway.waiting.WaitingReads;
import dev.hindsight.sparql.QueryText;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** {@code /api}: stores, lists, removes and calls named queries. */
final class ApiRoutes {
  private static final int MOST_UNSENT_BYTES = 1 << 20;

  private final Definitions definitions = new Definitions();
  private final SparqlRoutes sparql;

  ApiRoutes(SparqlRoutes sparql) {
    this.sparql = sparql;
  }

  void call(Call call, String name) {
    readForm(call);
    sparql.waits().serve(call, call.exchange().target(), new NamedRead(name));
  }

  /** The document can be fifty times as long as the texts, so a long one is sent as it is made. */
  void list(Call call) {
    Catalog catalog = call.catalog();
    Response response =
        call.exchange()
            .response()
            .header(Call.VERSION, catalog.version())
            .header(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    MemoryAccount.Holding memory = call.exchange().memory().hold();
    ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    OpenApi.write(
        definitions.all(catalog),
        catalog.version(),
        piece -> {
          call.deadline().check();
          // The buffer doubles as it grows, and is copied to be sent.
          memory.resize(Math.max(memory.bytes(), 4L * (unsent.size() + piece.length)));
          unsent.writeBytes(piece);
          if (unsent.size() > MOST_UNSENT_BYTES) {
            response.part(unsent.toByteArray(), unsent.size());
            unsent.reset();
          }
          Fiber.maybeYield();
        });
    response.end(200, unsent.toByteArray(), unsent.size());
  }

  void show(Call call, String name) {
    byte[] text = require(call, call.catalog(), name).text().getBytes(UTF_8);
    call.exchange().response().send(200, SparqlRoutes.QUERY_TYPE + "; charset=utf-8", text);
  }

  void explain(Call call, String name) {
    Definition definition = require(call, call.catalog(), name);
    call.exchange()
        .response()
        .json(
            200,
            call.carryThrough(
                () ->
                    sparql.explain(
                        call, bind(call, definition, ApiRoutes::isOptionOfExplanation))));
  }

  static void put(Call call, String name) {
    Exchange exchange = call.exchange();
    String given = exchange.text(exchange.bytes());
    String text = given.startsWith("\uFEFF") ? given.substring(1) : given;
    Definitions.requireStorable(name, text);
    String owner = call.parameters().one("owner");
    if (owner != null) {
      call.require(Right.ADMIN_ALL);
    }
    Budget budget = call.parser().budget();
    call.parser()
        .parse(text, () -> new NamedQuery(text).checked(ApiRoutes::isOptionOfExplanation, budget));
    boolean isNew = Definitions.put(call, name, text, owner);
    exchange.response().json(isNew ? 201 : 200, Map.of("name", name));
  }

  static void delete(Call call, String name) {
    Definitions.remove(call, name);
    call.exchange().response().json(200, Map.of("deleted", name));
  }

  /** A call may post its parameters, as a long list needs. */
  private static void readForm(Call call) {
    Exchange exchange = call.exchange();
    if (!exchange.hasArrived()) {
      call.screen(Admission.Kind.LIGHT);
    }
    byte[] body = exchange.bytes();
    if (body.length > 0) {
      if (!exchange.method().equals("POST") || !exchange.mediaType().equals(Exchange.FORM)) {
        throw new HindsightException(
            ErrorCode.UNSUPPORTED_MEDIA_TYPE,
            "the only body of a call is a POST of " + Exchange.FORM + "; store a query with PUT");
      }
      exchange.addForm(body);
    }
  }

  private Definition require(Call call, Catalog catalog, String name) {
    Definition found = definitions.find(catalog, name);
    if (found == null) {
      call.exchange().response().header(Call.VERSION, catalog.version());
      throw Definitions.noSuchQuery(name);
    }
    return found;
  }

  /** Clients add names with an underscore to get past caches. */
  private static boolean isOption(String name) {
    return name.isEmpty() || name.startsWith("_") || ReadKind.isOptionOfQuery(name);
  }

  private static boolean isOptionOfExplanation(String name) {
    return isOption(name) || name.equals("analyze");
  }

  private static QueryText bind(Call call, Definition definition, Predicate<String> isOption) {
    QueryText options = SparqlRoutes.withOptions(call, "");
    call.parameters()
        .forEach(
            (name, _) -> {
              if (!isOption.test(name)) {
                definition.query().requireParameter(name);
              }
            });
    return definition
        .query()
        .bind(call.parameters()::all, options.bindings(), options.base(), call.parser().budget());
  }

  /** The definition that a run began with is not that of its snapshot. No row has been given. */
  private static final class Redefined extends RuntimeException {
    Redefined() {
      super(null, null, false, false);
    }
  }

  /**
   * A call. It begins with the definition that the gateway has last heard of, and checks that
   * against the query's own snapshot. So it takes no more snapshots than a plain query does.
   */
  private final class NamedRead implements WaitingReads.Read {
    private final String name;
    private @Nullable Definition used;

    NamedRead(String name) {
      this.name = name;
    }

    @Override
    public boolean isSameAt(Catalog catalog) {
      return used != null && used.holdsIn(catalog);
    }

    @Override
    public Answer run(Call call, @Nullable Conditions conditions) {
      Catalog heard = call.backend().ledger().latest();
      used = heard == null ? null : definitions.find(heard, name);
      try {
        call.enter(Admission.Kind.LIGHT, call.exchange().target(), Call.USUAL_TIMEOUT_MILLIS);
        Answer answer = call.carryThrough(() -> answer(call, conditions));
        call.backend().served().add(answer.served());
        sparql.history().answered(name, requireNonNull(used).id(), call, answer);
        return answer;
      } catch (HindsightException failure) {
        if (used != null) {
          sparql.history().failed(name, call, failure);
        }
        throw failure;
      }
    }

    private Answer answer(Call call, @Nullable Conditions conditions) {
      Definition definition = used != null ? used : renewed(call);
      while (true) {
        Definition tried = definition;
        try {
          return sparql.answer(
              call,
              bind(call, tried, ApiRoutes::isOption),
              conditions,
              snapshot -> {
                if (!tried.holdsIn(snapshot)) {
                  throw new Redefined();
                }
              });
        } catch (Redefined _) {
          definition = renewed(call);
        } catch (HindsightException refusal) {
          boolean mayBeOfOldText =
              refusal.code().httpStatus() == 400 && !call.exchange().response().isCommitted();
          definition = mayBeOfOldText ? renewed(call) : tried;
          if (definition.id().equals(tried.id())) {
            throw refusal;
          }
        }
        call.job().runs().endRuns(false);
      }
    }

    private Definition renewed(Call call) {
      used = require(call, call.renewCatalog(), name);
      return used;
    }
  }
}

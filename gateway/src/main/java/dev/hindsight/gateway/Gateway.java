package dev.hindsight.gateway;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.commit.Writer;
import dev.hindsight.copy.Placement;
import dev.hindsight.copy.ServingCopies;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Origins;
import dev.hindsight.gateway.access.Tokens;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.HeadStart;
import dev.hindsight.gateway.call.RunningCalls;
import dev.hindsight.gateway.call.ServedCounts;
import dev.hindsight.gateway.http.HttpServer;
import dev.hindsight.gateway.outbound.AllowedAddresses;
import dev.hindsight.gateway.outbound.Fetcher;
import dev.hindsight.gateway.outbound.RemoteEndpoints;
import dev.hindsight.gateway.routes.Metrics;
import dev.hindsight.gateway.routes.Readiness;
import dev.hindsight.gateway.routes.Router;
import dev.hindsight.learning.Learner;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.query.KeyFilters;
import dev.hindsight.query.QueryEngine;
import dev.hindsight.query.ResultCache;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.NettyNetwork;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A running gateway. */
public final class Gateway implements AutoCloseable {
  /** Jena's parser recurses once for each triple. Only the pages that it touches are resident. */
  private static final long PARSER_STACK_BYTES = 512L << 20;

  private final ExecutorService workers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("gateway-worker-", 0).daemon().factory());
  private final ExecutorService parsers =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 4),
          Thread.ofPlatform()
              .name("gateway-parser-", 0)
              .stackSize(PARSER_STACK_BYTES)
              .daemon()
              .factory());

  private final ServingCopies copies;
  private final Writer writer;
  private final Learner learner;
  private final HttpServer server;

  private Gateway(
      GatewaySettings settings,
      NettyNetwork network,
      LedgerClient ledger,
      List<String> planners,
      List<String> gateways) {
    InetSocketAddress address = checkedAddress(settings);
    SslContext tls = tlsOf(settings.tls());
    Fetcher fetcher = new Fetcher(new AllowedAddresses(settings.allowedAddresses()));
    QueryEngine engine =
        new QueryEngine(
            network,
            new RemoteEndpoints(fetcher, workers),
            QueryEngine.Limits.DEFAULT,
            settings.scratch());

    Admission admission = new Admission(network.loops());
    Readiness readiness = new Readiness(network, ledger);
    copies =
        ServingCopies.start(
            network,
            ledger,
            gateways,
            settings.copies(),
            Placement.everything(settings.copies(), gateways),
            settings.scratch().resolve("copies"));
    writer = new Writer(network, ledger, copies.holders(), settings.scratch());
    ServedCounts served = new ServedCounts();
    learner = Learner.start(engine, network, network.loops(), ledger::snapshot, planners, gateways);
    ResultCache results = new ResultCache(learner);
    keepCurrent(engine.keyFilters(), results, ledger);
    HeadStart headStart = new HeadStart(results, ledger.isRelayed());
    Backend backend =
        new Backend(
            ledger,
            results,
            copies,
            served,
            headStart,
            learner::predictedMicros,
            writer,
            new Tokens(ledger, settings.rootTokenHash()),
            admission,
            new RunningCalls(),
            fetcher,
            workers,
            parsers);
    Origins origins = new Origins(settings.allowedOrigins(), settings.rootTokenHash() == null);
    Metrics metrics =
        new Metrics(
            admission,
            readiness,
            () -> {
              Map<String, Number> all = new TreeMap<>(learner.metrics());
              all.putAll(engine.metrics());
              all.putAll(headStart.metrics());
              all.putAll(served.metrics());
              all.put("hindsight_copy_bytes", copies.status().bytes());
              all.put("hindsight_copy_builds_total", copies.status().builds());
              all.put("hindsight_copy_lagging_stores", Long.bitCount(copies.status().lagging()));
              all.putAll(results.metrics());
              all.put("hindsight_key_filter_bytes", engine.keyFilters().bytesHeld());
              return all;
            });
    try {
      server =
          new HttpServer(
              address,
              network.loops(),
              tls,
              new Router(backend, learner, origins, readiness, metrics, settings.graphBase()));
    } catch (HindsightException cannotListen) {
      stopParts();
      throw cannotListen;
    }
  }

  /**
   * Starts to serve HTTP on the network's event loops. The caller keeps the network and the ledger
   * client, and closes them afterwards.
   *
   * @param planners the names of the planner nodes
   * @param gateways the names of all gateway nodes, this one too
   */
  public static Gateway start(
      GatewaySettings settings,
      NettyNetwork network,
      LedgerClient ledger,
      List<String> planners,
      List<String> gateways) {
    WarmUp.run(network);
    return new Gateway(settings, network, ledger, planners, gateways);
  }

  private static void keepCurrent(KeyFilters filters, ResultCache results, LedgerClient ledger) {
    ledger.listen(
        new CommitListener() {
          @Override
          public void changed(dev.hindsight.catalog.Change change, Catalog after) {
            filters.changed(change, after);
            results.changed(change, after);
          }

          @Override
          public void jumped(Catalog after) {
            filters.jumped(after);
            results.jumped(after);
          }
        });
  }

  private static InetSocketAddress checkedAddress(GatewaySettings settings) {
    Address.Tcp address = new Address.Tcp(settings.host(), settings.port());
    if (settings.rootTokenHash() == null && !address.isLoopback()) {
      throw new HindsightException(
          ErrorCode.FORBIDDEN,
          "a gateway without a token listens on loopback only, not on " + settings.host());
    }
    return address.resolve();
  }

  private static @Nullable SslContext tlsOf(GatewaySettings.@Nullable Tls files) {
    try {
      return files == null
          ? null
          : SslContextBuilder.forServer(files.certificate().toFile(), files.key().toFile()).build();
    } catch (SSLException | IllegalArgumentException unreadable) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "cannot read the TLS files: " + unreadable.getMessage());
    }
  }

  public int port() {
    return server.port();
  }

  @Override
  public void close() {
    server.close();
    stopParts();
  }

  private void stopParts() {
    learner.close();
    writer.close();
    copies.close();
    parsers.shutdown();
    workers.shutdown();
  }
}

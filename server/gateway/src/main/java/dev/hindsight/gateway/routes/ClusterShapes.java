package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.learning.Learner;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shows and steers a shape on a gateway that has run it: this one if it has, or else another. */
public final class ClusterShapes {
  /** An order waits for the planners. */
  private static final long ORDER_MILLIS = 20_000;

  enum Action {
    FIND,
    SHOW,
    PIN,
    UNPIN,
    FORGET
  }

  /**
   * What is wanted of a shape.
   *
   * @param only the name of the one class that is meant, or null for all
   */
  record Order(Action action, String shape, @Nullable String plan, @Nullable String only) {
    Order(Action action, String shape) {
      this(action, shape, null, null);
    }
  }

  private final Learner learner;
  private final Network network;
  private final OtherGateways others;

  /** Begins to answer the other gateways. */
  public ClusterShapes(
      Learner learner, Network network, EventExecutorGroup loops, Supplier<List<String>> gateways) {
    this.learner = learner;
    this.network = network;
    others = new OtherGateways(network, gateways);
    network.serve(
        Service.SHAPES,
        request ->
            Fiber.start(
                loops.next(),
                () ->
                    Json.write(runHere(Json.readStored(new String(request, UTF_8), Order.class)))));
  }

  /** Gives the shape's report, for JSON. For a fiber. */
  Object run(Order order) {
    try {
      return runHere(order);
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      byte[] search = Json.write(new Order(Action.FIND, order.shape()));
      String runner =
          others.ask(Service.SHAPES, search).keySet().stream()
              .findFirst()
              .orElseThrow(() -> failure);
      byte[] report =
          Fiber.await(network.call(runner, Service.SHAPES, Json.write(order), ORDER_MILLIS));
      return Json.readStored(new String(report, UTF_8), Object.class);
    }
  }

  private Object runHere(Order order) {
    return switch (order.action()) {
      case FIND -> {
        learner.requireKnown(order.shape());
        yield true;
      }
      case SHOW -> learner.shape(order.shape());
      case PIN -> learner.pin(order.shape(), requireNonNull(order.plan()), order.only());
      case UNPIN -> learner.unpin(order.shape(), order.only());
      case FORGET -> learner.forget(order.shape());
    };
  }
}

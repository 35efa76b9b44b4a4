package dev.hindsight.wire;

import java.util.concurrent.CompletableFuture;

/**
 * Passes requests on to another network. Tests extend it to hold some back: every kind of request
 * goes through {@link #call}.
 */
public abstract class ForwardingNetwork implements Network {
  private final Network delegate;

  protected ForwardingNetwork(Network delegate) {
    this.delegate = delegate;
  }

  @Override
  public String self() {
    return delegate.self();
  }

  @Override
  public CompletableFuture<byte[]> call(
      String node, Service service, byte[] request, long timeoutMillis) {
    return delegate.call(node, service, request, timeoutMillis);
  }

  @Override
  public int level() {
    return delegate.level();
  }

  @Override
  public void learnLevel(int logged) {
    delegate.learnLevel(logged);
  }

  @Override
  public void serve(Service service, Handler handler) {
    delegate.serve(service, handler);
  }
}

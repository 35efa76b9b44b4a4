package dev.hindsight.functions;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.rdf.Nodes;
import java.util.IdentityHashMap;
import java.util.function.Supplier;

/** One run's terms, with no parameters. */
final class TestScope implements Scope {
  private final Terms terms;
  private final IdentityHashMap<Object, Object> locals = new IdentityHashMap<>();
  int checkpointsLeft = Integer.MAX_VALUE;

  boolean caches;

  TestScope() {
    this(new TermTable());
  }

  TestScope(Terms terms) {
    this.terms = terms;
  }

  @Override
  public Terms terms() {
    return terms;
  }

  @Override
  public Term parameter(int index) {
    throw new IndexOutOfBoundsException(index);
  }

  @Override
  public boolean cachesValues() {
    return caches;
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public void checkpoint() {
    if (checkpointsLeft-- == 0) {
      throw new HindsightException(ErrorCode.DEADLINE, "out of time");
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> T local(Object key, Supplier<T> initial) {
    return (T) locals.computeIfAbsent(key, _ -> initial.get());
  }

  /** Reads a term in Turtle; {@code error} is no term. */
  int id(String written) {
    return written.equals("error")
        ? Terms.UNBOUND
        : terms.intern(Nodes.term(org.apache.jena.sparql.util.NodeFactoryExtra.parseNode(written)));
  }

  void assertIs(String expected, int id) {
    assertEquals(text(id(expected)), text(id));
  }

  private String text(int id) {
    return id == Terms.UNBOUND ? "error" : terms.term(id).toString();
  }
}

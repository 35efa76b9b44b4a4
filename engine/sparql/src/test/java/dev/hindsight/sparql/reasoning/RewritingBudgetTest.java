package dev.hindsight.sparql.reasoning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.hindsight.core.Budget;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.Queries;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schemas and rewritings take memory in proportion to what is booked for them. */
class RewritingBudgetTest {
  private static final int MEBIBYTE = 1 << 20;

  /** May hold any predicate, and has aliases only as objects. */
  private record AnyData() implements StoredData {
    @Override
    public boolean mayHave(Term predicate) {
      return true;
    }

    @Override
    public boolean mayHaveLiteralObject(Term predicate) {
      return false;
    }

    @Override
    public boolean mayHaveAliasSubject(Term predicate) {
      return false;
    }

    @Override
    public boolean mayHaveAliasObject(Term predicate) {
      return true;
    }

    @Override
    public boolean mayHaveAliasPredicate() {
      return false;
    }
  }

  private static Term term(String kind, int number) {
    return Term.iri("urn:" + kind + number);
  }

  private static Stream<Axiom> each(int count, IntFunction<Axiom> axiom) {
    return IntStream.range(0, count).mapToObj(axiom);
  }

  /** A chain of classes, and as many properties whose domain is the lowest. */
  private static List<Axiom> deep(int depth) {
    return Stream.concat(
            each(depth, at -> new Axiom(term("c", at), Vocabulary.SUBCLASS, term("c", at + 1))),
            each(depth, at -> new Axiom(term("p", at), Vocabulary.DOMAIN, term("c", 0))))
        .toList();
  }

  private static Schema schema(List<Axiom> axioms) {
    return Schema.of(axioms, Identity.NONE, null, Budget.UNLIMITED);
  }

  private static Rewriting rewrite(String where, Schema schema, Identity identity, Budget budget) {
    return Rewriting.of(
        Queries.parse("SELECT * { " + where + " }", null),
        schema,
        identity,
        new AnyData(),
        true,
        budget);
  }

  private static Budget of(int mebibytes) {
    return Budget.of(new MemoryAccount((long) mebibytes * MEBIBYTE).open(), () -> {});
  }

  @Test
  void aDeepSchemaTakesMemoryInProportionToItsAxioms() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<Axiom> axioms = deep(3000);
    long before = threads.getCurrentThreadAllocatedBytes();
    Schema schema = schema(axioms);
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;

    assertTrue(allocated < 10_000L * axioms.size(), allocated + " bytes");
    assertEquals(3000, schema.rolesWithDomain(term("c", 3000)).size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"?x a ?c", "?x ?p ?o", "?x a <urn:c9> . ?y a <urn:c8> . ?z a <urn:c7>"})
  void aRewritingStopsWhenItsMemoryOrItsTimeIsSpent(String where) {
    Schema schema = schema(deep(3000));
    Budget late =
        _ -> {
          throw new HindsightException(ErrorCode.DEADLINE, "late");
        };

    assertEquals(ErrorCode.MEMORY_LIMIT, failure(where, schema, of(8)));
    assertEquals(ErrorCode.DEADLINE, failure(where, schema, late));
  }

  private static ErrorCode failure(String where, Schema schema, Budget budget) {
    return assertThrows(
            HindsightException.class, () -> rewrite(where, schema, Identity.NONE, budget))
        .code();
  }

  @Test
  void tooManyPatternsAreRefusedBeforeAllAreMade() {
    assertEquals(
        ErrorCode.LIMIT_EXCEEDED,
        failure("[] a <urn:c9> . ".repeat(1000), schema(deep(3000)), of(200)));
  }

  @Test
  void aLargeGroupOfIdsIsListedOnceForAllItsPatterns() {
    Identity identity =
        Identity.of(
            each(20_000, at -> new Axiom(term("id", at), Vocabulary.SAME_AS, term("id", 0)))
                .toList());
    Schema schema =
        schema(
            each(200, at -> new Axiom(term("p", at), Vocabulary.SUBPROPERTY, term("top", 0)))
                .toList());
    String where = "?s <urn:top0> <urn:id5> . " + "[] <urn:p1> <urn:id7> . ".repeat(50);

    assertTrue(rewrite(where, schema, identity, of(8)).bytes() < 2 * MEBIBYTE);
  }
}

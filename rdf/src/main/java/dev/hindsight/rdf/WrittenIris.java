package dev.hindsight.rdf;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.function.BiConsumer;
import org.apache.jena.irix.IRIProvider;
import org.apache.jena.irix.IRIx;
import org.apache.jena.irix.SystemIRIx;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/**
 * Has Jena's RDF/XML parser take an absolute IRI as it is written, as the other syntaxes do. That
 * parser asks the process's provider of IRIs, so this wraps it, and differs only inside {@link
 * #during}.
 */
record WrittenIris(IRIProvider strict) implements IRIProvider {
  private static final ScopedValue<Boolean> ACTIVE = ScopedValue.newInstance();

  static {
    JenaSystem.init();
    SystemIRIx.setProvider(new WrittenIris(SystemIRIx.getProvider()));
  }

  /** Any other is left to Jena, whose refusal names the line. */
  private static boolean canBeStored(String iri) {
    return TermRules.isAbsolute(iri) && TermRules.problem(new Slice().set(Term.iri(iri))) == null;
  }

  static void during(Runnable parse) {
    ScopedValue.where(ACTIVE, true).run(parse);
  }

  @Override
  public IRIx create(String text) {
    return ACTIVE.isBound() && canBeStored(text) ? new Written(text) : strict.create(text);
  }

  @Override
  public void check(String text) {
    strict.check(text);
  }

  @Override
  public void strictMode(String scheme, boolean on) {
    strict.strictMode(scheme, on);
  }

  @Override
  public boolean isStrictMode(String scheme) {
    return strict.isStrictMode(scheme);
  }

  /** An absolute IRI, which is parsed only once something is resolved against it. */
  private final class Written extends IRIx {
    Written(String text) {
      super(text);
    }

    @Override
    public IRIx getImpl() {
      return strict.create(str());
    }

    @Override
    public IRIx resolve(String other) {
      return new Written(canBeStored(other) ? other : getImpl().resolve(other).str());
    }

    @Override
    public IRIx resolve(IRIx other) {
      return resolve(other.str());
    }

    @Override
    public boolean isAbsolute() {
      return str().indexOf('#') < 0;
    }

    @Override
    public boolean isRelative() {
      return false;
    }

    @Override
    public boolean isReference() {
      return true;
    }

    @Override
    public boolean hasScheme(String scheme) {
      return scheme().equalsIgnoreCase(scheme);
    }

    @Override
    public String scheme() {
      return str().substring(0, str().indexOf(':'));
    }

    @Override
    public IRIx normalize() {
      return this;
    }

    @Override
    public IRIx relativize(IRIx other) {
      return getImpl().relativize(strict.create(other.str()));
    }

    @Override
    public boolean hasViolations() {
      return false;
    }

    @Override
    public void handleViolations(BiConsumer<Boolean, String> handler) {
      // What must be refused is checked term by term.
    }

    @Override
    public int hashCode() {
      return str().hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Written written && str().equals(written.str());
    }
  }
}

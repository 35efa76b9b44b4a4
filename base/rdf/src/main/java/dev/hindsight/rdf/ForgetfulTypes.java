package dev.hindsight.rdf;

import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.sys.JenaSubsystemLifecycle;
import org.jspecify.annotations.Nullable;

/** Stops Jena's parsers from keeping each datatype that they meet for the life of the process. */
public final class ForgetfulTypes extends TypeMapper implements JenaSubsystemLifecycle {
  @Override
  public void start() {
    getInstance().listTypes().forEachRemaining(this::registerDatatype);
    setInstance(this);
  }

  @Override
  public void stop() {}

  @Override
  public @Nullable RDFDatatype getSafeTypeByName(@Nullable String iri) {
    if (iri == null) {
      return null;
    }
    RDFDatatype known = getTypeByName(iri);
    return known != null ? known : new BaseDatatype(iri);
  }
}

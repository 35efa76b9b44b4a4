package dev.hindsight.rdf;

import java.util.Map;
import org.apache.jena.sys.JenaSubsystemLifecycle;

/**
 * Raises the JDK's limits on XML, which are too low for ontologies and query results. Jena makes
 * its own parsers, and keeps them, so system properties that are set as it starts are the only way
 * in.
 */
public final class XmlLimits implements JenaSubsystemLifecycle {
  @Override
  public int level() {
    return 1;
  }

  @Override
  public void stop() {}

  @Override
  public void start() {
    // Ontologies abbreviate every IRI with an entity, and each escaped character counts as one.
    Map.of(
            "entityExpansionLimit", 5_000_000,
            "entityReplacementLimit", 5_000_000,
            "totalEntitySizeLimit", 128 << 20,
            "maxGeneralEntitySizeLimit", 128 << 20,
            "maxElementDepth", 1000,
            "elementAttributeLimit", 10_000,
            "maxXMLNameLimit", 100_000)
        .forEach((limit, value) -> System.setProperty("jdk.xml." + limit, value.toString()));
  }
}

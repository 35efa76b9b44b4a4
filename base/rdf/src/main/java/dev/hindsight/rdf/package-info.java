/**
 * Reads RDF files into encoded terms, and bridges to Jena's nodes.
 *
 * <p>Reading blocks, so it belongs on worker threads. A document's blank nodes get labels that no
 * other document has. Reading opens no file and no address by itself.
 */
@NullMarked
package dev.hindsight.rdf;

import org.jspecify.annotations.NullMarked;

/** The bridge to Apache Jena: terms and RDF syntaxes. */
@NullMarked
package dev.hindsight.rdf;

import org.jspecify.annotations.NullMarked;

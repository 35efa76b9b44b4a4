/** SPARQL over HTTP. */
@NullMarked
package dev.hindsight.gateway;

import org.jspecify.annotations.NullMarked;

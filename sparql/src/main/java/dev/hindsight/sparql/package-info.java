/** From SPARQL text to shapes. */
@NullMarked
package dev.hindsight.sparql;

import org.jspecify.annotations.NullMarked;

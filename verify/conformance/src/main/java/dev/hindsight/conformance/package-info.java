/** Tests of a running cluster through HTTP. */
@NullMarked
package dev.hindsight.conformance;

import org.jspecify.annotations.NullMarked;

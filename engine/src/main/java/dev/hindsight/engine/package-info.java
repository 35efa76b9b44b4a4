/** Columnar operators, for gateways and replicas alike. */
@NullMarked
package dev.hindsight.engine;

import org.jspecify.annotations.NullMarked;

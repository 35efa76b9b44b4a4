/**
 * Columnar operators, for gateways and replicas alike.
 *
 * <p>A {@link dev.hindsight.engine.Plan} is data; {@link dev.hindsight.engine.Operators} turns it
 * into operators, which are immutable and shared by all runs. Everything that changes lives in the
 * {@link dev.hindsight.engine.Run}, which belongs to one fiber. An operator joins its own solutions
 * to each batch that it is given and pushes the result on, so nothing but a sort, a group or a hash
 * table ever holds more than a batch.
 */
@NullMarked
package dev.hindsight.engine;

import org.jspecify.annotations.NullMarked;

/**
 * Columnar operators, for gateways and replicas alike.
 *
 * <p>A {@link dev.hindsight.operators.Plan} is data; {@link dev.hindsight.operators.Operators}
 * turns it into operators, which are immutable and shared by all runs. Everything that changes
 * lives in the {@link dev.hindsight.operators.Run}, which belongs to one fiber. An operator joins
 * its own solutions to each batch that it is given and pushes the result on, so nothing but a sort,
 * a group or a hash table ever holds more than a batch.
 */
@NullMarked
package dev.hindsight.operators;

import org.jspecify.annotations.NullMarked;

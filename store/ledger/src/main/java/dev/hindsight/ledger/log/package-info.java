/**
 * The kept log as data: its entries, their positions, and what can be told of a log without
 * executing it. All of it is immutable.
 */
@NullMarked
package dev.hindsight.ledger.log;

import org.jspecify.annotations.NullMarked;

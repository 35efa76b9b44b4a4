/**
 * The ledger's state machine, and the bytes of its commands. It is pure, and has one owner: Ratis'
 * applying thread.
 */
@NullMarked
package dev.hindsight.ledger.state;

import org.jspecify.annotations.NullMarked;

/**
 * What members, relays and clients send each other, and the ways of asking members that they share.
 */
@NullMarked
package dev.hindsight.ledger.protocol;

import org.jspecify.annotations.NullMarked;

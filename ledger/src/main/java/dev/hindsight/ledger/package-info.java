/** The order of commits, on Apache Ratis, and its client. */
@NullMarked
package dev.hindsight.ledger;

import org.jspecify.annotations.NullMarked;

/**
 * What the calls of each named query have cost, over hours and days, and which have slowed.
 *
 * <p>Each gateway keeps a {@code Series} of periods for each name and caller, and saves them in a
 * file every minute. A period ends with the clock, and also at a load that the query reads, at a
 * new plan and at a new text. So the calls before and after such a change never share a period,
 * however soon someone asks. A report merges the periods of all gateways. None of this bears on any
 * answer, and what a crash or a lost disk takes is done without.
 */
@NullMarked
package dev.hindsight.gateway.history;

import org.jspecify.annotations.NullMarked;

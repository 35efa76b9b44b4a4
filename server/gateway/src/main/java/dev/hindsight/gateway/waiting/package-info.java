/**
 * Holds conditional reads until their answers change.
 *
 * <p>A read runs as any other does. If its tag is the client's, it gives back its permits and its
 * answer, and keeps only a {@code Watch} of what it has read. Each event loop looks over its
 * waiting reads twenty times a second, and wakes those whose watch has failed. A woken read runs
 * again as a new call, so it is recognised and admitted anew, and only a fresh answer is ever
 * compared with the client's tag. A watch decides when a read runs, and never what it answers.
 */
@NullMarked
package dev.hindsight.gateway.waiting;

import org.jspecify.annotations.NullMarked;

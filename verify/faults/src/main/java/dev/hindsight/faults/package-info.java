/** The outside checker of the promises. Shares no code with the server. */
@NullMarked
package dev.hindsight.faults;

import org.jspecify.annotations.NullMarked;

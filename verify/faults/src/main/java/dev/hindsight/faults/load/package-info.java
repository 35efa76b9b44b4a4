/** Sends the workload over HTTP, one virtual thread to a request, and records every exchange. */
@NullMarked
package dev.hindsight.faults.load;

import org.jspecify.annotations.NullMarked;

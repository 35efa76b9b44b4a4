/** Workloads and the load driver. Shares no code with the server. */
@NullMarked
package dev.hindsight.bench;

import org.jspecify.annotations.NullMarked;

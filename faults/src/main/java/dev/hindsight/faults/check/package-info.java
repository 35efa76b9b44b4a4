/**
 * Judges a finished history against the promises. Pure functions, with no access to the cluster.
 */
@NullMarked
package dev.hindsight.faults.check;

import org.jspecify.annotations.NullMarked;

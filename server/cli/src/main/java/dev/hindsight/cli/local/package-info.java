/** A cluster of processes on this machine, kept in one folder. Callers' threads block here. */
@NullMarked
package dev.hindsight.cli.local;

import org.jspecify.annotations.NullMarked;

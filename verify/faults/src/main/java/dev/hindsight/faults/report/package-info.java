/** Turns a history and its verdict into text and a picture. Pure functions. */
@NullMarked
package dev.hindsight.faults.report;

import org.jspecify.annotations.NullMarked;

/**
 * A copy's dictionary. Each term has one id, which never changes.
 *
 * <p>The terms of a build are one {@code SortedRun}, with ids from 1 in the order of their bytes. A
 * load's new terms are a further run. Those of small writes are {@code AddedTerms}, with ids at the
 * top of the range. A run is cut into pieces, each spelt in one way: as numbers in a template, or
 * as compressed text.
 */
@NullMarked
package dev.hindsight.compact.terms;

import org.jspecify.annotations.NullMarked;

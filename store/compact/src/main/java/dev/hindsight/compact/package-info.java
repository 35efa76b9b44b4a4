/**
 * The compact tables of a serving copy: quads of many stores under one dictionary, in memory
 * outside the heap. {@link dev.hindsight.compact.CompactStore} is the way in, and
 * docs/design/copy-format.md explains the layout.
 *
 * <p>Invariants: a term has one id for the life of a store. A view sees exactly the changes up to
 * its version, whatever is staged, folded or freed meanwhile. Readers take no lock, and a small
 * change never waits for a rewrite.
 */
@NullMarked
package dev.hindsight.compact;

import org.jspecify.annotations.NullMarked;

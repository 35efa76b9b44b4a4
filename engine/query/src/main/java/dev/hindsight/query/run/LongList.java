package dev.hindsight.query.run;

import dev.hindsight.query.plan.Lookup;

/**
 * What replicas have announced, and wait before.
 *
 * @param lookup the first pattern of their fragment
 * @param items the fragment's other items, to which the list may belong instead
 */
record LongList(Lookup lookup, int[] items, int keys, long entries) {}

/**
 * What the cluster holds and where, as of one version: layout, source summaries and counts.
 *
 * <p>Everything here but the builder is immutable and may be shared by threads. {@link
 * dev.hindsight.catalog.Catalog#apply} is pure, so the ledger and every gateway reach the same
 * catalog from the same changes. A summary is always a superset of the data; counts prove nothing.
 */
@NullMarked
package dev.hindsight.catalog;

import org.jspecify.annotations.NullMarked;

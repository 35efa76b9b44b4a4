/**
 * Brings the data of releases up to 0.3.0 to today's form, before a node is ready. Only the node's
 * assembly depends on this module, so no request's code can.
 *
 * <ul>
 *   <li>{@link dev.hindsight.upgrade.LegacyFolder} replays a ledger of formats 1 to 6, by the rules
 *       of the release that wrote it, into the image from which a cold start begins. It only reads.
 *       The member deletes the old folder once the stores hold the new log.
 *   <li>{@link dev.hindsight.upgrade.StrayGraphs} gives a home to graphs that 0.2.0 left without
 *       one. It needs a running ledger and the stores, so a gateway runs it as it starts.
 * </ul>
 *
 * <p>What a migration leaves in the catalog stays with the code that must honour it: gaps in a
 * shard's commits, the salts of old idempotency keys, and repairs that are put off. Segments and
 * backups are never converted, so their readers take every format. {@link
 * dev.hindsight.catalog.LegacyCatalog} decodes old catalogs for this module, from within the
 * catalog's.
 */
@NullMarked
package dev.hindsight.upgrade;

import org.jspecify.annotations.NullMarked;

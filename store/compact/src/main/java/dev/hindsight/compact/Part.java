package dev.hindsight.compact;

import dev.hindsight.quads.QuadSource;

/**
 * Quads of one store, for a build or a load. The caller closes them.
 *
 * @param subtracted whether a load deletes them
 */
public record Part(int store, QuadSource quads, boolean subtracted) {}

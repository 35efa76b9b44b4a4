package dev.hindsight.bench.dashboard;

/**
 * What a viewer has chosen at the top of a dashboard.
 *
 * @param subject the drug, reaction or country
 * @param firstDay the period's first day
 * @param endDay the day after its last
 */
record Selection(int subject, int firstDay, int endDay) {}

/**
 * The dashboards workload: adverse-event reports that keep changing, the panels that are asked of
 * them, and a model that knows each panel's answer at each version.
 */
@NullMarked
package dev.hindsight.bench.dashboard;

import org.jspecify.annotations.NullMarked;

/**
 * Chooses join orders and methods. Everything here is a pure function of a shape, a catalog and
 * estimates, so that gateways and planners come to the same plans.
 */
@NullMarked
package dev.hindsight.query.plan;

import org.jspecify.annotations.NullMarked;

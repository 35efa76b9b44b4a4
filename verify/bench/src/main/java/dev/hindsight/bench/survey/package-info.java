/**
 * Times each way into a cluster other than recurring queries, on a small and a large input. One
 * thread sends one request at a time, and every answer is checked against arithmetic.
 */
@NullMarked
package dev.hindsight.bench.survey;

import org.jspecify.annotations.NullMarked;

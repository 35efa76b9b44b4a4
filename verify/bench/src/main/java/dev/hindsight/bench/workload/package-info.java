/**
 * The stand-in and planner-hostile workloads, and shapes read from a folder. A seed fixes the data,
 * the shapes and their popularity; the shapes are the same at every size. Workloads are immutable,
 * and any thread may read them.
 */
@NullMarked
package dev.hindsight.bench.workload;

import org.jspecify.annotations.NullMarked;

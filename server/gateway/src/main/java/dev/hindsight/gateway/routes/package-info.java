/** One class for each group of paths. A route runs in its request's fiber and checks its rights. */
@NullMarked
package dev.hindsight.gateway.routes;

import org.jspecify.annotations.NullMarked;

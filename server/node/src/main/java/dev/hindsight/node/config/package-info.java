/** A cluster's configuration file, and the placement of roles on nodes. All of it is immutable. */
@NullMarked
package dev.hindsight.node.config;

import org.jspecify.annotations.NullMarked;

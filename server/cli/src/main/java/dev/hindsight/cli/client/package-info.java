/** Commands that reach a cluster through a gateway's HTTP interface alone. */
@NullMarked
package dev.hindsight.cli.client;

import org.jspecify.annotations.NullMarked;

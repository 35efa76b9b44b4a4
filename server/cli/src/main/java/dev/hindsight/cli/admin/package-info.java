/** The cluster commands. They join the nodes' network as a caller, and block the calling thread. */
@NullMarked
package dev.hindsight.cli.admin;

import org.jspecify.annotations.NullMarked;

/** A cluster on real machines: its hosts, and the credentials that the operator's folder issues. */
@NullMarked
package dev.hindsight.node.deploy;

import org.jspecify.annotations.NullMarked;

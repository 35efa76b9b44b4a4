/** Made-up data and traffic, on which a new process compiles its code before clients need it. */
@NullMarked
package dev.hindsight.node.rehearsal;

import org.jspecify.annotations.NullMarked;

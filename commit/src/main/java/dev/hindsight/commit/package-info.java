/** The writer's side of the commit protocol, and bulk loads. */
@NullMarked
package dev.hindsight.commit;

import org.jspecify.annotations.NullMarked;

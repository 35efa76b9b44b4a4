/** Source selection, planning and joins across stores. */
@NullMarked
package dev.hindsight.query;

import org.jspecify.annotations.NullMarked;

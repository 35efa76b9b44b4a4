/** Terms, byte codecs and errors. */
@NullMarked
package dev.hindsight.core;

import org.jspecify.annotations.NullMarked;

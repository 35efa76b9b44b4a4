/**
 * Bit-packed blobs outside the heap. Reads are not checked against bounds, so a blob is only ever
 * one that this process has written, or whose checksum it has verified.
 */
@NullMarked
package dev.hindsight.compact.memory;

import org.jspecify.annotations.NullMarked;

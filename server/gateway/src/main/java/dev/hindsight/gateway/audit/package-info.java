/**
 * The record of who changed what, and who was refused. Any thread may add to it, and none waits for
 * the disk.
 */
@NullMarked
package dev.hindsight.gateway.audit;

import org.jspecify.annotations.NullMarked;

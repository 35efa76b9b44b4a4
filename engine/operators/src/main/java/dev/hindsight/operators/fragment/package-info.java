/**
 * Plans run inside one shard on a gateway's behalf: the messages, and the replica's side of them.
 *
 * <p>A fragment runs as a fiber on the event loop that read its request. It answers with a page of
 * rows and then waits, so a gateway that stops asking stops the work.
 */
@NullMarked
package dev.hindsight.operators.fragment;

import org.jspecify.annotations.NullMarked;

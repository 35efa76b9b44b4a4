/**
 * Runs a local cluster through its command line, with proxies between its nodes, and with disks and
 * clocks that can fail. Only processes, mounts and sockets that were made here are touched.
 */
@NullMarked
package dev.hindsight.faults.cluster;

import org.jspecify.annotations.NullMarked;

/**
 * Backups, restores and standbys, through a gateway's HTTP interface alone.
 *
 * <p>A {@link dev.hindsight.cli.backup.BackupFolder} has one writer, and any readers. Nothing that
 * has been finished there is changed again, and a chain comes or goes in one step, so a crash or a
 * gap spoils nothing. A standby's position is kept by its cluster, and its follower keeps nothing.
 * Only a backup uses more than one thread: to describe a base, to check its files, and to trim
 * them.
 */
@NullMarked
package dev.hindsight.cli.backup;

import org.jspecify.annotations.NullMarked;

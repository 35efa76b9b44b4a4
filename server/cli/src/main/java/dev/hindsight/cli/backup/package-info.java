/**
 * Backups, restores and standbys, through a gateway's HTTP interface alone.
 *
 * <p>A {@link dev.hindsight.cli.backup.BackupFolder} has one writer, and any readers. Nothing that
 * has been finished there is changed again, so a crash or a gap spoils nothing. A standby's
 * position is kept by its cluster, and its follower keeps nothing. Only a backup uses more than one
 * thread: to describe a base, and to check its files.
 */
@NullMarked
package dev.hindsight.cli.backup;

import org.jspecify.annotations.NullMarked;

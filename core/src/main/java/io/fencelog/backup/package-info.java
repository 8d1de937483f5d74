/**
 * Takes, verifies, reads and restores backups. The caller supplies the calls, the executor, the clock and the disk, so the
 * simulator runs these classes too. docs/storage.md describes the files.
 */
@NullMarked
package io.fencelog.backup;

import org.jspecify.annotations.NullMarked;

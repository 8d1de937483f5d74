/** The index of idempotency keys: memory tables, sorted runs on disk, and their filters. */
@NullMarked
package io.fencelog.storage.keys;

import org.jspecify.annotations.NullMarked;

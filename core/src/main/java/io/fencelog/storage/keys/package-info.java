/** The index of idempotency keys: memory tables, sorted runs on disk, and the filters that spare a new key their search. */
@NullMarked
package io.fencelog.storage.keys;

import org.jspecify.annotations.NullMarked;

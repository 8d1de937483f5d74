/**
 * Stores of immutable, named objects, and their implementation on a directory. Every method may block, and may be called
 * from any thread. Depends only on {@code storage.disk}.
 */
@NullMarked
package io.fencelog.storage.objects;

import org.jspecify.annotations.NullMarked;

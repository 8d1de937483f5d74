/** The clients of a run: they send transfers, reads and Resolves, subscribe, and wait for credits. */
@NullMarked
package io.fencelog.harness.bench.load;

import org.jspecify.annotations.NullMarked;

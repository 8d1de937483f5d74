/** What the parts of one run share: its cluster, options, clock, counters and history. */
@NullMarked
package io.fencelog.harness.bench.context;

import org.jspecify.annotations.NullMarked;

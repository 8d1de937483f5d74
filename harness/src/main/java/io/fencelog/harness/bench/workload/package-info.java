/** What a run sends: the workload file, and the transfers and arrivals drawn from it. */
@NullMarked
package io.fencelog.harness.bench.workload;

import org.jspecify.annotations.NullMarked;

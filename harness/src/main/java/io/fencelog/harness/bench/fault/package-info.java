/** Injects faults, and observes which nodes are available. */
@NullMarked
package io.fencelog.harness.bench.fault;

import org.jspecify.annotations.NullMarked;

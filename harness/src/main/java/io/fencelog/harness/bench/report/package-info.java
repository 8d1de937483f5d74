/** The figures of a run, as a record, as text and as a page. */
@NullMarked
package io.fencelog.harness.bench.report;

import org.jspecify.annotations.NullMarked;

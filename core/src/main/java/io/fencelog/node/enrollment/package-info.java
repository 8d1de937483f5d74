/** Ties a data directory to one cluster instance, admits the peers of that instance, and keeps the copy of its metadata current. */
@NullMarked
package io.fencelog.node.enrollment;

import org.jspecify.annotations.NullMarked;

/** Keeps the threads on the commit path off the processors that compilers, collectors and file writers use. */
@NullMarked
package io.fencelog.server.affinity;

import org.jspecify.annotations.NullMarked;

/** The operator's procedures that start a generation, on running nodes or on the directories of stopped ones. */
@NullMarked
package io.fencelog.server.recovery;

import org.jspecify.annotations.NullMarked;

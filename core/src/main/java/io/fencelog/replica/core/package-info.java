/**
 * What the parts of a replica share: its log, consensus, store and applied state, and the node's services. The event loop is the only
 * caller, except that a worker may apply a follower's entries. Depends on no other part.
 */
@NullMarked
package io.fencelog.replica.core;

import org.jspecify.annotations.NullMarked;

/**
 * Administrative procedures of several steps. They block the calling thread, keep no state of their own and skip the
 * steps that are already done, so running one again resumes it. Depends on the client and on the nodes' status.
 */
@NullMarked
package io.fencelog.cli.admin;

import org.jspecify.annotations.NullMarked;

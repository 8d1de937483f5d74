/** The object store for {@code s3://} locations. Only this package uses the AWS SDK, and no library for clients or tests depends on it. */
@NullMarked
package io.fencelog.s3;

import org.jspecify.annotations.NullMarked;

/** The object store for {@code s3://} locations. Only this package uses the AWS SDK, and only the command line depends on it. */
@NullMarked
package io.fencelog.s3;

import org.jspecify.annotations.NullMarked;

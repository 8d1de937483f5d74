/** Text utilities, which the public types use too. They are not part of the public API, and depend on no other package. */
@NullMarked
package io.fencelog.api.internal.text;

import org.jspecify.annotations.NullMarked;

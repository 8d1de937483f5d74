package io.fencelog.storage.objects;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A request to an {@link ObjectStore} cannot succeed until someone changes its location, credentials or settings. */
public final class StoreRefusedException extends IOException {
    private static final long serialVersionUID = 1;

    public StoreRefusedException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}

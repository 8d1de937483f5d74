package io.fencelog.s3;

import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.objects.StoreOpener;
import java.io.IOException;

/** The {@link StoreOpener} for paths and for S3. A path loads no class of the SDK. */
public final class StoreLocations {
    private StoreLocations() {}

    public static ObjectStore openStore(String location, boolean usesPathStyle) throws IOException {
        return StoreOpener.isUrl(location)
                ? S3Store.open(S3Location.parse(location), usesPathStyle)
                : StoreOpener.DIRECTORIES.openStore(location, usesPathStyle);
    }
}

package io.fencelog.cli;

import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The parameter of the commands that work on an existing backup directory, with its options. */
final class StoreParameter {
    @Parameters(
            paramLabel = StoreOptions.LABEL,
            description = StoreOptions.DESCRIPTION,
            showDefaultValue = Visibility.NEVER)
    String location = "";

    @Mixin
    StoreOptions options = new StoreOptions();

    ObjectStore openStore() throws IOException {
        return options.openStore(location);
    }
}

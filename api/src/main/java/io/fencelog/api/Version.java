package io.fencelog.api;

/** The release of this build. */
public final class Version {
    public static final String CURRENT = "0.6.0";

    private Version() {}
}

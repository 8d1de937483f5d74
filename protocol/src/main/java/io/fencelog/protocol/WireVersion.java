package io.fencelog.protocol;

/**
 * The version of the set of messages. Releases up to 0.3.0 have version 1, 0.4.0 has 2, and 1e01aa45 has 3. The layouts of
 * {@link Message.Hello} and of a rejection never change, so that a process of any release learns why it is refused.
 */
public final class WireVersion {
    public static final int CURRENT = 4;

    private WireVersion() {}
}

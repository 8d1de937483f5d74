package io.fencelog.client;

import io.fencelog.api.Limits;
import io.fencelog.api.internal.text.Texts;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The client port of a node. */
record ServerAddress(String host, int port) {
    private static final Pattern SYNTAX = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([\\w.-]+)):(\\d{1,9})");

    /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. */
    static ServerAddress parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "server=\"%.120s\" is not HOST:PORT".formatted(Texts.replaceControlCharacters(text)));
        }
        int port = Integer.parseInt(matcher.group(3));
        Limits.checkPort("server port", port);
        return new ServerAddress(Objects.requireNonNullElse(matcher.group(1), matcher.group(2)), port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}

package io.fencelog.protocol.transport;

import java.math.BigInteger;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * The revoked certificates that a process knows. Entries are only appended, so their count is a version. An entry is a
 * hexadecimal serial number, a space and the issuer's URL-encoded canonical name. Thread-safe.
 */
public final class RevocationSet {
    private static final Pattern ENTRY = Pattern.compile("-?[0-9A-F]+ [!-~]*");

    private final Set<String> members = ConcurrentHashMap.newKeySet();
    private final AtomicReference<Version> latest = new AtomicReference<>(Version.EMPTY);
    private volatile Runnable growthListener = () -> {};

    /** Returns the entries in the order in which they were added. */
    public List<String> getEntries() {
        Version version = getVersion();
        String[] entries = new String[version.count];
        for (; version.count > 0; version = version.getPrevious()) {
            entries[version.count - 1] = version.lastEntry;
        }
        return List.of(entries);
    }

    public Version getVersion() {
        return Objects.requireNonNull(latest.get());
    }

    /** Throws {@link IllegalArgumentException}, and adds nothing, if an entry is malformed. */
    public void addEntries(List<String> entries) {
        if (members.containsAll(entries)) {
            return;
        }
        for (int index = 0; index < entries.size(); index++) {
            if (!ENTRY.matcher(entries.get(index)).matches()) {
                throw new IllegalArgumentException(
                        "revocation " + (index + 1) + " is not a hexadecimal serial number and an issuer");
            }
        }
        for (String entry : entries) {
            if (members.add(entry)) {
                long hash = computeHash(entry);
                latest.updateAndGet(
                        previous -> new Version(previous, entry, previous.count + 1, previous.digest + hash));
            }
        }
        growthListener.run();
    }

    /** {@code listener} runs on the thread that added entries, and must not block. */
    public void setGrowthListener(Runnable listener) {
        growthListener = listener;
    }

    void addList(X509CRL list) {
        Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
        if (entries != null) {
            addEntries(entries.stream()
                    .map(entry -> formatEntry(
                            entry.getSerialNumber(),
                            Objects.requireNonNullElse(entry.getCertificateIssuer(), list.getIssuerX500Principal())))
                    .toList());
        }
    }

    boolean isRevoked(X509Certificate certificate) {
        return members.contains(formatEntry(certificate));
    }

    public boolean containsAny(List<String> entries) {
        return !Collections.disjoint(members, entries);
    }

    /** Returns the entry that revokes {@code certificate}. */
    public static String formatEntry(X509Certificate certificate) {
        return formatEntry(certificate.getSerialNumber(), certificate.getIssuerX500Principal());
    }

    private static long computeHash(String entry) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(entry.getBytes(StandardCharsets.UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String formatEntry(BigInteger serialNumber, X500Principal issuer) {
        return "%X %s"
                .formatted(
                        serialNumber,
                        URLEncoder.encode(issuer.getName(X500Principal.CANONICAL), StandardCharsets.UTF_8));
    }

    /** The immutable contents after one addition, as a linked list from the newest entry. */
    public static final class Version {
        public static final Version EMPTY = new Version(null, "", 0, 0);

        private final @Nullable Version previous;
        private final String lastEntry;
        private final int count;
        private final long digest;

        private Version(@Nullable Version previous, String lastEntry, int count, long digest) {
            this.previous = previous;
            this.lastEntry = lastEntry;
            this.count = count;
            this.digest = digest;
        }

        /** Requires a count above 0. */
        public Version getPrevious() {
            return Objects.requireNonNull(previous);
        }

        public String getLastEntry() {
            return lastEntry;
        }

        public int getCount() {
            return count;
        }

        /** Returns a hash of all entries that does not depend on their order. */
        public long getDigest() {
            return digest;
        }
    }
}

package io.fencelog.protocol.transport;

import java.math.BigInteger;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * The revoked certificates that a process knows. Entries are only appended, so their count is a version. An entry is a
 * hexadecimal serial number, a space and the issuer's URL-encoded canonical name. Thread-safe, without locks.
 */
public final class RevocationSet {
    private static final Pattern ENTRY = Pattern.compile("-?[0-9A-F]+ [!-~]*");

    private final AtomicReference<Contents> contents = new AtomicReference<>(new Contents(List.of(), Set.of()));
    private volatile Runnable growthListener = () -> {};

    /** Returns the entries in the order in which they were added. */
    public List<String> getEntries() {
        return getContents().list();
    }

    /** Throws {@link IllegalArgumentException}, and adds nothing, if an entry is malformed. */
    public void addEntries(List<String> entries) {
        if (getContents().set().containsAll(entries)) {
            return;
        }
        for (int index = 0; index < entries.size(); index++) {
            if (!ENTRY.matcher(entries.get(index)).matches()) {
                throw new IllegalArgumentException(
                        "revocation " + (index + 1) + " is not a hexadecimal serial number and an issuer");
            }
        }
        contents.updateAndGet(previous -> {
            Set<String> union = new LinkedHashSet<>(previous.list());
            union.addAll(entries);
            return new Contents(List.copyOf(union), union);
        });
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
        return getContents()
                .set()
                .contains(formatEntry(certificate.getSerialNumber(), certificate.getIssuerX500Principal()));
    }

    private Contents getContents() {
        return Objects.requireNonNull(contents.get());
    }

    private static String formatEntry(BigInteger serialNumber, X500Principal issuer) {
        return "%X %s"
                .formatted(
                        serialNumber,
                        URLEncoder.encode(issuer.getName(X500Principal.CANONICAL), StandardCharsets.UTF_8));
    }

    private record Contents(List<String> list, Set<String> set) {}
}

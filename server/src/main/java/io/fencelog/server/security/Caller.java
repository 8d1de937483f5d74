package io.fencelog.server.security;

import io.fencelog.api.Limits;
import io.fencelog.protocol.transport.RevocationSet;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The identity (subject CN) and role (subject OU) behind a connection.
 *
 * @param revocationEntries the entries of a {@link RevocationSet} that revoke a certificate which it presented
 */
public record Caller(String identity, CallerRole role, List<String> revocationEntries) {
    /** Any caller of a listener without TLS, which is on loopback or was declared insecure. It has every right. */
    public static final Caller UNAUTHENTICATED = new Caller("unauthenticated", CallerRole.NODE);

    public Caller {
        Limits.checkName("identity", identity);
    }

    public Caller(String identity, CallerRole role) {
        this(identity, role, List.of());
    }

    /**
     * Returns the remote side of a channel whose TLS handshake, if it has one, is complete.
     *
     * @throws IllegalArgumentException if the certificate does not name exactly one identity and one role
     */
    public static Caller of(Channel channel) {
        return of(channel.pipeline().get(SslHandler.class));
    }

    /** Like {@link #of(Channel)}, for a thread other than the channel's, which may have emptied its pipeline. */
    public static Caller of(@Nullable SslHandler tls) {
        if (tls == null) {
            return UNAUTHENTICATED;
        }
        try {
            SSLSession session = tls.engine().getSession();
            Caller subject = parseSubject(session.getPeerPrincipal().getName());
            return new Caller(
                    subject.identity,
                    subject.role,
                    Stream.of(session.getPeerCertificates())
                            .map(certificate -> RevocationSet.formatEntry((X509Certificate) certificate))
                            .toList());
        } catch (SSLPeerUnverifiedException e) {
            throw new IllegalArgumentException("the connection has no verified certificate", e);
        }
    }

    /** Parses an RFC 2253 name. Organizational units that are not roles are ignored. */
    public static Caller parseSubject(String subject) {
        List<String> identities = getAttributes(subject, "CN").toList();
        List<CallerRole> roles = getAttributes(subject, "OU")
                .flatMap(unit -> CallerRole.find(unit).stream())
                .toList();
        if (identities.size() != 1 || roles.size() != 1) {
            throw new IllegalArgumentException(
                    "certificate subject \"%s\" must have one CN (the identity) and one OU out of %s"
                            .formatted(subject, List.of(CallerRole.values())));
        }
        return new Caller(identities.get(0), roles.get(0));
    }

    /** Throws {@link IllegalArgumentException} unless a peer port admits the holder of {@code subject}. */
    public static void checkNodeSubject(String subject) {
        if (parseSubject(subject).role != CallerRole.NODE) {
            throw new IllegalArgumentException(
                    "certificate subject \"%s\" of a node must have OU=node".formatted(subject));
        }
    }

    /** Returns whether the identity is the text before the first dot of a client ID or consumer name, its only owner. */
    boolean ownsName(String name) {
        int dotIndex = name.indexOf('.');
        return (dotIndex < 0 ? name.length() : dotIndex) == identity.length() && name.startsWith(identity);
    }

    /** Returns why {@link #ownsName} is false for {@code name}. */
    String describeForeignName(String name) {
        return ownsName(identity)
                ? "identity=%1$s may use the client IDs and consumer names %1$s and %1$s.*, not %2$s"
                        .formatted(identity, name)
                : "identity=%s owns no client ID or consumer name, because a name belongs to the identity before its first dot; use an identity without a dot"
                        .formatted(identity);
    }

    /** Returns every value of {@code type}, also from relative names with several attributes. */
    private static Stream<String> getAttributes(String subject, String type) {
        try {
            List<Object> values = new ArrayList<>();
            for (Rdn relativeName : new LdapName(subject).getRdns()) {
                Attribute attribute = relativeName.toAttributes().get(type);
                if (attribute != null) {
                    values.addAll(Collections.list(attribute.getAll()));
                }
            }
            return values.stream().map(Object::toString);
        } catch (NamingException e) {
            throw new IllegalArgumentException("certificate subject \"" + subject + "\" is not an RFC 2253 name", e);
        }
    }
}

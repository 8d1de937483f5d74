package io.fencelog.protocol.transport;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The blocks of one PEM file. Text outside them is ignored. */
final class PemFile {
    private static final Pattern BLOCK = Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----([^-]*+)(-----END \\1-----)?");
    private static final int DER_SEQUENCE = 0x30;
    private static final int DER_OCTET_STRING = 0x04;
    private static final byte[] PKCS8_VERSION = {0x02, 0x01, 0x00};

    private final List<MatchResult> blocks;

    /** Refuses a truncated file, which could otherwise lose its revocations. */
    PemFile(String text) {
        blocks = BLOCK.matcher(text).results().toList();
        for (MatchResult block : blocks) {
            if (block.group(3) == null) {
                throw new IllegalArgumentException("the PEM block " + block.group(1) + " is incomplete or encrypted");
            }
        }
    }

    /** Returns at least one certificate. */
    List<X509Certificate> parseCertificates() throws CertificateException {
        List<X509Certificate> certificates = new ArrayList<>();
        for (byte[] block : decodeBlocks("CERTIFICATE")) {
            certificates.add((X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
        }
        if (certificates.isEmpty()) {
            throw new CertificateException("a certificate file has no PEM block CERTIFICATE");
        }
        return certificates;
    }

    List<X509CRL> parseRevocationLists() throws GeneralSecurityException {
        List<X509CRL> lists = new ArrayList<>();
        for (byte[] block : decodeBlocks("X509 CRL")) {
            lists.add((X509CRL) CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(block)));
        }
        return lists;
    }

    /** Parses the PKCS #8, PKCS #1 or SEC 1 key that belongs to {@code publicKey}. */
    PrivateKey parsePrivateKey(PublicKey publicKey) throws GeneralSecurityException {
        byte[] pkcs8 = Stream.concat(
                        decodeBlocks("PRIVATE KEY").stream(),
                        decodeBlocks(publicKey.getAlgorithm() + " PRIVATE KEY").stream()
                                .map(key -> convertToPkcs8(key, publicKey)))
                .findFirst()
                .orElseThrow(() -> new InvalidKeyException(
                        "tls.key has no unencrypted " + publicKey.getAlgorithm() + " private key"));
        return KeyFactory.getInstance(publicKey.getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
    }

    private List<byte[]> decodeBlocks(String label) {
        return blocks.stream()
                .filter(block -> block.group(1).equals(label))
                .map(block -> Base64.getMimeDecoder().decode(block.group(2)))
                .toList();
    }

    /** The JDK reads only PKCS #8, which wraps the key and the algorithm identifier that starts the public key. */
    private static byte[] convertToPkcs8(byte[] key, PublicKey publicKey) {
        byte[] encoded = publicKey.getEncoded();
        int algorithmIndex = 2 + (encoded[1] < 0 ? encoded[1] & 0x7f : 0);
        ByteArrayOutputStream fields = new ByteArrayOutputStream();
        fields.writeBytes(PKCS8_VERSION);
        fields.write(encoded, algorithmIndex, 2 + Byte.toUnsignedInt(encoded[algorithmIndex + 1]));
        fields.writeBytes(encodeValue(DER_OCTET_STRING, key));
        return encodeValue(DER_SEQUENCE, fields.toByteArray());
    }

    private static byte[] encodeValue(int tag, byte[] contents) {
        ByteArrayOutputStream value = new ByteArrayOutputStream();
        value.write(tag);
        if (contents.length > 0xff) {
            value.write(0x82);
            value.write(contents.length >> 8);
        } else if (contents.length > 0x7f) {
            value.write(0x81);
        }
        value.write(contents.length);
        value.writeBytes(contents);
        return value.toByteArray();
    }
}

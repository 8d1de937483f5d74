package io.fencelog.examples;

import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * A custom state machine that sends messages. A record's payload is the amount of an order in decimal digits. Its shard
 * reports the amount to shard 0, which keeps the total of all shards. Any query returns that shard's total.
 */
public final class OrderTotals implements StateMachine {
    /** The shard that receives every report. */
    public static final int TOTAL_SHARD = 0;

    private static final Pattern AMOUNT_SYNTAX = Pattern.compile("[1-9][0-9]{0,5}");

    private long total;

    /** The result of an order is the pair number of its report, with which a client can await the delivery. */
    @Override
    public byte[] apply(RecordView record) {
        String amount = new String(record.copyPayload(), StandardCharsets.US_ASCII);
        if (record.isMessage()) {
            // Only a shard can send a message, and it arrives exactly once, so it needs no validation or deduplication.
            total += Long.parseLong(amount);
            return encodeNumber(total);
        }
        if (!AMOUNT_SYNTAX.matcher(amount).matches()) {
            return "expected an amount from 1 to 999999".getBytes(StandardCharsets.US_ASCII);
        }
        return encodeNumber(record.sendMessage(TOTAL_SHARD, record.copyKey(), record.copyPayload()));
    }

    @Override
    public byte[] query(byte[] query) {
        return encodeNumber(total);
    }

    @Override
    public Snapshot snapshot() {
        return Snapshot.ofLongs(total);
    }

    @Override
    public void restore(InputStream input) throws IOException {
        total = new DataInputStream(input).readLong();
    }

    private static byte[] encodeNumber(long number) {
        return Long.toString(number).getBytes(StandardCharsets.US_ASCII);
    }
}

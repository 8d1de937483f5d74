package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Request;
import org.junit.jupiter.api.Test;

class PayloadCollisionScenarioTest extends KeyScenario {
    // XOR with these masks preserves the CRC-32C of a transfer without a memo, and 16 bits of its CRC-32.
    private static final long AMOUNT_MASK = 12_693;
    private static final long ACCOUNT_MASK = 290_796_873;

    @Test
    void payloadWithTheSameChecksumIsAMismatchAfterATrim() {
        settle(createTransfer(false));
        saveSnapshot(1);
        trimBefore(getEndOffset());

        assertOnlyFirstPayloadMatches();
    }

    @Test
    void keyOfAnEarlierFormatIsComparedWithItsRecord() {
        startCluster(Profile.createFixed(1), Release.FORMAT_2);
        settle(createTransfer(false));
        new Upgrade(simulation).finishUpgrade();

        assertOnlyFirstPayloadMatches();
        trimBefore(getEndOffset());
        assertThat(settle(createTransfer(false))).isEqualTo(RecordVerdict.Status.DUPLICATE);
    }

    private void assertOnlyFirstPayloadMatches() {
        assertThat(settle(createTransfer(true))).isEqualTo(RecordVerdict.Status.PAYLOAD_MISMATCH);
        assertThat(settle(createTransfer(false))).isEqualTo(RecordVerdict.Status.DUPLICATE);
    }

    private static Request createTransfer(boolean isCollision) {
        long[] accounts = LedgerModel.findAccounts(SHARD, 1);
        LedgerOperation.Transfer transfer = new LedgerOperation.Transfer(
                accounts[0], accounts[1] ^ (isCollision ? ACCOUNT_MASK : 0), 1 ^ (isCollision ? AMOUNT_MASK : 0));
        return KeyedBatch.createAppend(
                KeyId.of(transfer.getKey(), "payment"), transfer.getKey(), transfer.encode(), "payment");
    }
}

package io.fencelog.simulator;

import io.fencelog.api.RecordLink;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.StatementEntry;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.RecordSelection;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the links of one shard's records against the balances of its {@link LedgerModel}, and reads against those links. */
final class StatementModel {
    private final LedgerModel ledger;
    private final Map<BalanceKey, Head> heads = new HashMap<>();
    private final List<LinkedRecord> records = new ArrayList<>();

    /** By offset, and then by account: the offset of the entry before. */
    private final List<Map<Long, Long>> previousOffsets = new ArrayList<>();

    private record BalanceKey(long account, @Nullable String currency) {}

    private record Head(long offset, long balance) {}

    StatementModel(LedgerModel ledger) {
        this.ledger = ledger;
    }

    /** Follows the model's apply of {@code linked}. Unless {@code needsLinks}, the record may have machine version 1. */
    void addRecord(LinkedRecord linked, boolean needsLinks) {
        String currency = LedgerOperation.decode(linked.record().payload()).currency();
        boolean hasLinks = needsLinks || !linked.links().isEmpty();
        Map<Long, Long> previous = new HashMap<>();
        for (int index = 0; index < LedgerModel.ACCOUNTS_PER_SHARD; index++) {
            BalanceKey key = new BalanceKey(ledger.getAccount(index), currency);
            Head head = heads.getOrDefault(key, new Head(RecordLink.NONE, 0));
            long balance = ledger.getBalance(key.account, currency);
            if (hasLinks) {
                checkEntries(linked, key, head, balance);
            }
            if (balance != head.balance) {
                previous.put(key.account, head.offset);
                heads.put(key, new Head(hasLinks ? linked.record().offset() : RecordLink.UNKNOWN, balance));
            }
        }
        records.add(linked);
        previousOffsets.add(previous);
    }

    long getLastOffset(long account, @Nullable String currency) {
        Head head = heads.get(new BalanceKey(account, currency));
        return head == null ? RecordLink.NONE : head.offset;
    }

    /** Checks the answer to a read that starts at an entry of the account {@code read.chainId()}. It may end early. */
    void checkChain(Request.ReadRecords read, RecordSelection.Page page) {
        long offset = LittleEndian.getLong(read.offsets(), 0);
        for (LinkedRecord actual : page.records()) {
            LinkedRecord expected = offset < page.trimOffset() ? null : records.get((int) offset);
            if (expected == null
                    || !actual.record().requestId().equals(expected.record().requestId())
                    || !actual.links().equals(expected.links())) {
                throw new Violation("statement-chain", read + " has " + actual + "; expected " + expected);
            }
            offset = previousOffsets.get((int) offset).getOrDefault(read.chainId(), RecordLink.NONE);
        }
    }

    private static void checkEntries(LinkedRecord linked, BalanceKey key, Head head, long expectedBalance) {
        List<RecordLink> links = linked.findLinks(key.account);
        List<StatementEntry> entries = StatementEntry.decodeEntries(key.account, key.currency, linked.record(), links);
        boolean isLinked = entries.isEmpty() || links.get(0).previousOffset() == head.offset;
        long balance = head.balance;
        for (StatementEntry entry : entries) {
            balance += entry.amount();
            isLinked &= entry.balanceAfter() == balance;
        }
        if (!isLinked || balance != expectedBalance) {
            throw new Violation(
                    "statement-entries",
                    "%s after %s has %s with %s; expected balance=%d"
                            .formatted(key, head, entries, links, expectedBalance));
        }
    }
}

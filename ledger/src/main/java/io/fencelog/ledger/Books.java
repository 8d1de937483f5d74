package io.fencelog.ledger;

import io.fencelog.api.StateMachine.Snapshot;
import io.fencelog.api.table.Hashing;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Book} of each currency that a shard has used. */
final class Books {
    final Book unnamed = new Book(Currencies.UNNAMED, this::addHeapBytes);

    /** In the order of their first use, so that an index stays valid between the pages of a query. */
    private final List<Book> books = new ArrayList<>(List.of(unnamed));

    /** By currency, the index of each named book. */
    private final AccountTable indexes = new AccountTable(this::addHeapBytes);

    /** Stands for every currency without a book. Nothing writes to it. */
    private final Book emptyBook = new Book(-1, this::addHeapBytes);

    private long heapBytes;

    /** Returns a book for reading only. */
    Book findBook(long currency) {
        if (currency == Currencies.UNNAMED) {
            return unnamed;
        }
        long index = indexes.get(currency);
        return index == 0 ? emptyBook : books.get((int) index);
    }

    /** Returns the book of {@code currency}, and creates it if there is none. */
    Book openBook(long currency) {
        if (currency != Currencies.UNNAMED && indexes.get(currency) == 0) {
            indexes.put(currency, books.size());
            books.add(new Book(currency, this::addHeapBytes));
        }
        return findBook(currency);
    }

    /** Returns the unnamed book, followed by the others. */
    List<Book> getAll() {
        return Collections.unmodifiableList(books);
    }

    /** An account that is frozen in the unnamed currency is frozen in all. */
    boolean isFrozen(Book book, long account) {
        return unnamed.isFrozen(account) || (book.currency != Currencies.UNNAMED && book.isFrozen(account));
    }

    /** Returns whether {@code account} has a balance in {@code book}, or in any book if that is the unnamed one. */
    boolean hasAccount(Book book, long account) {
        return (book.currency == Currencies.UNNAMED ? books : List.of(book))
                .stream().anyMatch(other -> other.balances.containsKey(account));
    }

    /** Returns why {@code account} cannot pay {@code amount}, or null if it can. */
    @Nullable
    LedgerStatus findDebitRefusal(Book book, long account, long amount) {
        if (isFrozen(book, account)) {
            return LedgerStatus.ACCOUNT_FROZEN;
        }
        return book.getAvailable(account) < amount ? LedgerStatus.INSUFFICIENT_FUNDS : null;
    }

    /** Returns whether there is any state besides the balances of the unnamed currency, which is all that machine version 1 has. */
    boolean hasExtensions() {
        return books.size() > 1 || unnamed.hasDetails();
    }

    long getContentHash() {
        return books.stream().mapToLong(Book::getContentHash).reduce(0, Hashing::combine);
    }

    long getHeapBytes() {
        return heapBytes;
    }

    /** Writes all but the balances of the unnamed currency. */
    Snapshot snapshotExtensions() {
        List<Snapshot> parts = new ArrayList<>(List.of(unnamed.snapshotDetails(), Snapshot.ofLongs(books.size() - 1)));
        for (Book book : books.subList(1, books.size())) {
            parts.addAll(List.of(Snapshot.ofLongs(book.currency), book.balances.snapshot(), book.snapshotDetails()));
        }
        return Snapshot.concat(parts.toArray(Snapshot[]::new));
    }

    void restoreExtensions(DataInput input) throws IOException {
        unnamed.restoreDetails(input);
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            Book book = openBook(input.readLong());
            book.balances.restore(input);
            book.restoreDetails(input);
        }
    }

    private void addHeapBytes(long bytes) {
        heapBytes += bytes;
    }
}

package io.fencelog.checker.history;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encoding of one event type: its components in order. The index in {@link #ALL} is the type's code in a file. */
record EventCodec<E extends Event>(
        Class<E> type, BiConsumer<E, FieldBuffer> encoder, Function<FieldBuffer, E> decoder) {
    static final List<EventCodec<?>> ALL = List.of(
            new EventCodec<>(
                    Event.Write.class,
                    (event, out) -> out.put(event.request())
                            .put(event.transferId())
                            .put(event.operation())
                            .put(event.invokeMicros())
                            .put(event.completeMicros())
                            .put(event.answer()),
                    in -> new Event.Write(
                            in.getRequest(),
                            in.getLong(),
                            in.getOperation(),
                            in.getLong(),
                            in.getLong(),
                            in.getAnswer())),
            new EventCodec<>(
                    Event.Resolve.class,
                    (event, out) -> out.put(event.request())
                            .put(event.invokeMicros())
                            .put(event.completeMicros())
                            .put(event.answer()),
                    in -> new Event.Resolve(in.getRequest(), in.getLong(), in.getLong(), in.getAnswer())),
            new EventCodec<>(
                    Event.Read.class,
                    (event, out) -> out.put(event.shard())
                            .put(event.account())
                            .put(event.invokeMicros())
                            .put(event.completeMicros())
                            .put(event.balance()),
                    in -> new Event.Read(in.getInt(), in.getLong(), in.getLong(), in.getLong(), in.getLong())),
            new EventCodec<>(
                    Event.NodeRead.class,
                    (event, out) -> out.put(event.shard())
                            .put(event.nodeId())
                            .put(event.invokeMicros())
                            .put(event.completeMicros())
                            .put(event.served()),
                    in -> new Event.NodeRead(in.getInt(), in.getInt(), in.getLong(), in.getLong(), in.getBoolean())),
            new EventCodec<>(
                    Event.Delivery.class,
                    (event, out) -> out.put(event.request())
                            .put(event.subscriber())
                            .put(event.expectedOffset())
                            .put(event.offset())
                            .put(event.checksum()),
                    in -> new Event.Delivery(in.getRequest(), in.getInt(), in.getLong(), in.getLong(), in.getInt())),
            new EventCodec<>(
                    Event.SubscriptionEnd.class,
                    (event, out) ->
                            out.put(event.shard()).put(event.subscriber()).put(event.nextOffset()),
                    in -> new Event.SubscriptionEnd(in.getInt(), in.getInt(), in.getLong())),
            new EventCodec<>(
                    Event.Logged.class,
                    (event, out) ->
                            out.put(event.request()).put(event.operation()).put(event.answer()),
                    in -> new Event.Logged(in.getRequest(), in.getOperation(), in.getAnswer())),
            new EventCodec<>(
                    Event.InitialBalance.class,
                    (event, out) -> out.put(event.shard()).put(event.account()).put(event.balance()),
                    in -> new Event.InitialBalance(in.getInt(), in.getLong(), in.getLong())),
            new EventCodec<>(
                    Event.FinalBalance.class,
                    (event, out) -> out.put(event.shard()).put(event.account()).put(event.balance()),
                    in -> new Event.FinalBalance(in.getInt(), in.getLong(), in.getLong())),
            new EventCodec<>(
                    Event.ShardStart.class,
                    (event, out) -> out.put(event.shard())
                            .put(event.nodeIds())
                            .put(event.fromOffset())
                            .put(event.toOffset()),
                    in -> new Event.ShardStart(in.getInt(), in.getInts(), in.getLong(), in.getLong())),
            new EventCodec<>(
                    Event.ShardEnd.class,
                    (event, out) -> out.put(event.shard())
                            .put(event.retainedOffset())
                            .put(event.fromOffset())
                            .put(event.toOffset()),
                    in -> new Event.ShardEnd(in.getInt(), in.getLong(), in.getLong(), in.getLong())),
            new EventCodec<>(
                    Event.StatusProbe.class,
                    (event, out) -> out.put(event.nodeId())
                            .put(event.invokeMicros())
                            .put(event.completeMicros())
                            .put(event.answered()),
                    in -> new Event.StatusProbe(in.getInt(), in.getLong(), in.getLong(), in.getBoolean())),
            new EventCodec<>(
                    Event.NodeFault.class,
                    (event, out) -> out.put(event.nodeId())
                            .put(event.effect())
                            .put(event.beginMicros())
                            .put(event.activeMicros())
                            .put(event.healMicros())
                            .put(event.endMicros()),
                    in -> new Event.NodeFault(
                            in.getInt(), in.getEffect(), in.getLong(), in.getLong(), in.getLong(), in.getLong())),
            new EventCodec<>(
                    Event.CreditRange.class,
                    (event, out) -> out.put(event.shard())
                            .put(event.sourceShard())
                            .put(event.initialCount())
                            .put(event.finalCount()),
                    in -> new Event.CreditRange(in.getInt(), in.getInt(), in.getLong(), in.getLong())),
            new EventCodec<>(
                    Event.AuditViolation.class,
                    (event, out) -> out.put(event.message()),
                    in -> new Event.AuditViolation(in.getText())),
            new EventCodec<>(
                    Event.InitialCurrencyBalance.class,
                    (event, out) -> out.put(event.shard())
                            .put(event.account())
                            .put(event.currency())
                            .put(event.balance()),
                    in -> new Event.InitialCurrencyBalance(in.getInt(), in.getLong(), in.getText(), in.getLong())),
            new EventCodec<>(
                    Event.FinalCurrencyBalance.class,
                    (event, out) -> out.put(event.shard())
                            .put(event.account())
                            .put(event.currency())
                            .put(event.balance()),
                    in -> new Event.FinalCurrencyBalance(in.getInt(), in.getLong(), in.getText(), in.getLong())));

    static int getTypeCode(Class<? extends Event> type) {
        int code = 0;
        while (ALL.get(code).type != type) {
            code++;
        }
        return code;
    }

    void encode(Event event, FieldBuffer output) {
        encoder.accept(type.cast(event), output);
    }
}

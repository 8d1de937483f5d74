package io.fencelog.node.call;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Routes the calls of clients on a node with an {@link Archive}. A read of trimmed records continues there, after the leader
 * has checked its position, so the leader's disk and loop do no further work for it. A trim needs the archive's checkpoint.
 */
record ArchivedCalls(Archive archive, CallRouter router, MetadataStore metadataStore) {
    void route(int shard, Request request, CallRouter.CallerCheck callerCheck, Consumer<Reply> callback) {
        if (request instanceof Request.Read read) {
            new ArchivedRead(this, new Call(router, shard, callerCheck, callback), read).start();
        } else if (request instanceof Command.Trim trim && shard >= 0) {
            Call call = new Call(router, shard, callerCheck, callback);
            call.describeShard(info -> trimArchived(call, trim, info));
        } else {
            router.route(shard, request, false, callerCheck, callback);
        }
    }

    /** The trim stays below the checkpoint as it was read, because someone may delete that before the trim is applied. */
    private void trimArchived(Call call, Command.Trim trim, Reply.ShardInfo info) {
        OptionalLong checkpoint = archive.findCheckpoint(metadataStore.getMetadata(), info);
        if (checkpoint.isEmpty()) {
            call.callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "shard=%d trims only what is archived, but %s"
                            .formatted(call.shard, archive.describeMissingCheckpoint())));
        } else {
            call.send(
                    new Command.Trim(
                            Math.min(trim.beforeOffset(), checkpoint.getAsLong()),
                            trim.generation() == Generation.UNSPECIFIED ? info.generation() : trim.generation()),
                    call.callback);
        }
    }

    private record Call(CallRouter router, int shard, CallRouter.CallerCheck callerCheck, Consumer<Reply> callback) {
        void send(Request request, Consumer<Reply> onReply) {
            router.route(shard, request, false, callerCheck, onReply);
        }

        void describeShard(Consumer<Reply.ShardInfo> onInfo) {
            send(new Request.Describe(), reply -> {
                if (reply instanceof Reply.ShardInfo info) {
                    onInfo.accept(info);
                } else {
                    callback.accept(reply);
                }
            });
        }
    }

    private record ArchivedRead(ArchivedCalls calls, Call call, Request.Read read) {
        void start() {
            sendRead(() -> call.describeShard(info -> {
                Runnable fetch = () -> fetchPage(info, info.generation());
                if (info.generation() == read.generation()) {
                    fetch.run();
                } else {
                    // The reply will name this generation, so the reader's position must be checked in it.
                    sendRead(fetch);
                }
            }));
        }

        private void sendRead(Runnable onTrimmed) {
            call.send(read, reply -> {
                if (hasCode(reply, ErrorCode.OFFSET_TRIMMED)) {
                    onTrimmed.run();
                } else {
                    call.callback.accept(reply);
                }
            });
        }

        private void fetchPage(Reply.ShardInfo info, long maxGeneration) {
            calls.archive.readPage(
                    new Archive.Query(calls.metadataStore.getMetadata(), call.shard, info, read, maxGeneration),
                    page -> {
                        if (page.entries().isEmpty()) {
                            call.callback.accept(createTrimmedFailure(Math.min(page.nextOffset(), info.trimOffset())));
                        } else if (page.generation() == info.generation()) {
                            sendEntries(info, page.entries());
                        } else {
                            keepSurvivingEntries(info, page);
                        }
                    },
                    call.callback::accept);
        }

        /** A recovery or a restore reuses offsets. The shard knows how much of each earlier generation it has kept. */
        private void keepSurvivingEntries(Reply.ShardInfo info, Archive.Page page) {
            call.send(new Request.Read(page.nextOffset(), 1, 1, 0, page.generation()), reply -> {
                if (reply instanceof Reply.Failure failure
                        && failure.details() instanceof FailureDetails.SurvivingHistory history) {
                    List<AppliedEntry> surviving = page.entries().stream()
                            .takeWhile(entry -> entry.getEndOffset() <= history.survivingOffset())
                            .toList();
                    if (surviving.isEmpty()) {
                        fetchPage(info, page.generation() - 1);
                    } else {
                        sendEntries(info, surviving);
                    }
                } else if (reply instanceof Reply.Entries || hasCode(reply, ErrorCode.OFFSET_TRIMMED)) {
                    sendEntries(info, page.entries());
                } else {
                    call.callback.accept(reply);
                }
            });
        }

        /** The caller's certificate may have been revoked during the read. */
        private void sendEntries(Reply.ShardInfo info, List<AppliedEntry> entries) {
            Reply refusal = call.callerCheck.findRefusal();
            call.callback.accept(
                    refusal != null ? refusal : new Reply.Entries(info.endOffset(), entries, info.generation()));
        }

        private Reply createTrimmedFailure(long nextOffset) {
            return new Reply.Failure(
                    ErrorCode.OFFSET_TRIMMED,
                    "offset=%d was trimmed, and the archive lacks it; the next readable offset is %d"
                            .formatted(read.fromOffset(), nextOffset),
                    new FailureDetails.RetainedRecords(nextOffset));
        }

        private static boolean hasCode(Reply reply, ErrorCode code) {
            return reply instanceof Reply.Failure failure && failure.code() == code;
        }
    }
}

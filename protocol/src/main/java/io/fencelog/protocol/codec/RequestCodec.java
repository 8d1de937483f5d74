package io.fencelog.protocol.codec;

import io.fencelog.api.Limits;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.codec.sbe.AdministerDecoder;
import io.fencelog.protocol.codec.sbe.AdministerEncoder;
import io.fencelog.protocol.codec.sbe.AppendDecoder;
import io.fencelog.protocol.codec.sbe.AppendEncoder;
import io.fencelog.protocol.codec.sbe.AwaitDeliveryDecoder;
import io.fencelog.protocol.codec.sbe.AwaitDeliveryEncoder;
import io.fencelog.protocol.codec.sbe.AwaitReceiptDecoder;
import io.fencelog.protocol.codec.sbe.AwaitReceiptEncoder;
import io.fencelog.protocol.codec.sbe.CheckGrowthDecoder;
import io.fencelog.protocol.codec.sbe.CheckGrowthEncoder;
import io.fencelog.protocol.codec.sbe.CheckSessionDecoder;
import io.fencelog.protocol.codec.sbe.CheckSessionEncoder;
import io.fencelog.protocol.codec.sbe.CloseDecoder;
import io.fencelog.protocol.codec.sbe.CloseEncoder;
import io.fencelog.protocol.codec.sbe.DescribeDecoder;
import io.fencelog.protocol.codec.sbe.DescribeEncoder;
import io.fencelog.protocol.codec.sbe.DescribeMessagesDecoder;
import io.fencelog.protocol.codec.sbe.DescribeMessagesEncoder;
import io.fencelog.protocol.codec.sbe.DescribePairDecoder;
import io.fencelog.protocol.codec.sbe.DescribePairEncoder;
import io.fencelog.protocol.codec.sbe.EncodedBackupRequestDecoder;
import io.fencelog.protocol.codec.sbe.EncodedBackupRequestEncoder;
import io.fencelog.protocol.codec.sbe.EncodedCommandDecoder;
import io.fencelog.protocol.codec.sbe.EncodedCommandEncoder;
import io.fencelog.protocol.codec.sbe.ForceRecoveryDecoder;
import io.fencelog.protocol.codec.sbe.ForceRecoveryEncoder;
import io.fencelog.protocol.codec.sbe.GetEpochDecoder;
import io.fencelog.protocol.codec.sbe.GetEpochEncoder;
import io.fencelog.protocol.codec.sbe.GetMembershipDecoder;
import io.fencelog.protocol.codec.sbe.GetMembershipEncoder;
import io.fencelog.protocol.codec.sbe.GrantEpochDecoder;
import io.fencelog.protocol.codec.sbe.GrantEpochEncoder;
import io.fencelog.protocol.codec.sbe.KeyTimeDecoder;
import io.fencelog.protocol.codec.sbe.KeyTimeEncoder;
import io.fencelog.protocol.codec.sbe.KeyedAppendsDecoder;
import io.fencelog.protocol.codec.sbe.KeyedAppendsEncoder;
import io.fencelog.protocol.codec.sbe.LookUpKeyDecoder;
import io.fencelog.protocol.codec.sbe.LookUpKeyEncoder;
import io.fencelog.protocol.codec.sbe.OpenDecoder;
import io.fencelog.protocol.codec.sbe.OpenEncoder;
import io.fencelog.protocol.codec.sbe.QueryDecoder;
import io.fencelog.protocol.codec.sbe.QueryEncoder;
import io.fencelog.protocol.codec.sbe.ReadDecoder;
import io.fencelog.protocol.codec.sbe.ReadEncoder;
import io.fencelog.protocol.codec.sbe.ReadRecordsDecoder;
import io.fencelog.protocol.codec.sbe.ReadRecordsEncoder;
import io.fencelog.protocol.codec.sbe.RelayDecoder;
import io.fencelog.protocol.codec.sbe.RelayEncoder;
import io.fencelog.protocol.codec.sbe.ReplayDecoder;
import io.fencelog.protocol.codec.sbe.ReplayEncoder;
import io.fencelog.protocol.codec.sbe.ResolveDecoder;
import io.fencelog.protocol.codec.sbe.ResolveEncoder;
import io.fencelog.protocol.codec.sbe.ResumeMessagesDecoder;
import io.fencelog.protocol.codec.sbe.ResumeMessagesEncoder;
import io.fencelog.protocol.codec.sbe.SessionReadDecoder;
import io.fencelog.protocol.codec.sbe.SessionReadEncoder;
import io.fencelog.protocol.codec.sbe.SetCheckpointDecoder;
import io.fencelog.protocol.codec.sbe.SetCheckpointEncoder;
import io.fencelog.protocol.codec.sbe.TransferLeaderDecoder;
import io.fencelog.protocol.codec.sbe.TransferLeaderEncoder;
import io.fencelog.protocol.codec.sbe.TrimDecoder;
import io.fencelog.protocol.codec.sbe.TrimEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Maps each {@link Request} to its SBE message. The most frequent types are tested first. */
final class RequestCodec {
    private static final IdempotencyKey NO_KEY = new IdempotencyKey(new byte[0], "");

    private final AppendEncoder appendEncoder = new AppendEncoder();
    private final KeyedAppendsEncoder keyedAppendsEncoder = new KeyedAppendsEncoder();
    private final QueryEncoder queryEncoder = new QueryEncoder();
    private final KeyTimeEncoder keyTimeEncoder = new KeyTimeEncoder();
    private final ResolveEncoder resolveEncoder = new ResolveEncoder();
    private final ReadEncoder readEncoder = new ReadEncoder();
    private final ReadRecordsEncoder readRecordsEncoder = new ReadRecordsEncoder();
    private final GrantEpochEncoder grantEpochEncoder = new GrantEpochEncoder();
    private final OpenEncoder openEncoder = new OpenEncoder();
    private final CloseEncoder closeEncoder = new CloseEncoder();
    private final TrimEncoder trimEncoder = new TrimEncoder();
    private final ResumeMessagesEncoder resumeMessagesEncoder = new ResumeMessagesEncoder();
    private final SetCheckpointEncoder setCheckpointEncoder = new SetCheckpointEncoder();
    private final AdministerEncoder administerEncoder = new AdministerEncoder();
    private final EncodedCommandEncoder encodedCommandEncoder = new EncodedCommandEncoder();
    private final SessionReadEncoder sessionReadEncoder = new SessionReadEncoder();
    private final CheckSessionEncoder checkSessionEncoder = new CheckSessionEncoder();
    private final GetEpochEncoder getEpochEncoder = new GetEpochEncoder();
    private final DescribeEncoder describeEncoder = new DescribeEncoder();
    private final GetMembershipEncoder getMembershipEncoder = new GetMembershipEncoder();
    private final TransferLeaderEncoder transferLeaderEncoder = new TransferLeaderEncoder();
    private final ForceRecoveryEncoder forceRecoveryEncoder = new ForceRecoveryEncoder();
    private final DescribeMessagesEncoder describeMessagesEncoder = new DescribeMessagesEncoder();
    private final AwaitDeliveryEncoder awaitDeliveryEncoder = new AwaitDeliveryEncoder();
    private final DescribePairEncoder describePairEncoder = new DescribePairEncoder();
    private final AwaitReceiptEncoder awaitReceiptEncoder = new AwaitReceiptEncoder();
    private final CheckGrowthEncoder checkGrowthEncoder = new CheckGrowthEncoder();
    private final RelayEncoder relayEncoder = new RelayEncoder();
    private final ReplayEncoder replayEncoder = new ReplayEncoder();
    private final EncodedBackupRequestEncoder backupEncoder = new EncodedBackupRequestEncoder();
    private final AppendDecoder appendDecoder = new AppendDecoder();
    private final KeyedAppendsDecoder keyedAppendsDecoder = new KeyedAppendsDecoder();
    private final QueryDecoder queryDecoder = new QueryDecoder();
    private final KeyTimeDecoder keyTimeDecoder = new KeyTimeDecoder();
    private final ResolveDecoder resolveDecoder = new ResolveDecoder();
    private final ReadDecoder readDecoder = new ReadDecoder();
    private final ReadRecordsDecoder readRecordsDecoder = new ReadRecordsDecoder();
    private final GrantEpochDecoder grantEpochDecoder = new GrantEpochDecoder();
    private final OpenDecoder openDecoder = new OpenDecoder();
    private final CloseDecoder closeDecoder = new CloseDecoder();
    private final TrimDecoder trimDecoder = new TrimDecoder();
    private final ResumeMessagesDecoder resumeMessagesDecoder = new ResumeMessagesDecoder();
    private final SetCheckpointDecoder setCheckpointDecoder = new SetCheckpointDecoder();
    private final AdministerDecoder administerDecoder = new AdministerDecoder();
    private final EncodedCommandDecoder encodedCommandDecoder = new EncodedCommandDecoder();
    private final SessionReadDecoder sessionReadDecoder = new SessionReadDecoder();
    private final CheckSessionDecoder checkSessionDecoder = new CheckSessionDecoder();
    private final GetEpochDecoder getEpochDecoder = new GetEpochDecoder();
    private final DescribeDecoder describeDecoder = new DescribeDecoder();
    private final GetMembershipDecoder getMembershipDecoder = new GetMembershipDecoder();
    private final TransferLeaderDecoder transferLeaderDecoder = new TransferLeaderDecoder();
    private final ForceRecoveryDecoder forceRecoveryDecoder = new ForceRecoveryDecoder();
    private final DescribeMessagesDecoder describeMessagesDecoder = new DescribeMessagesDecoder();
    private final AwaitDeliveryDecoder awaitDeliveryDecoder = new AwaitDeliveryDecoder();
    private final DescribePairDecoder describePairDecoder = new DescribePairDecoder();
    private final AwaitReceiptDecoder awaitReceiptDecoder = new AwaitReceiptDecoder();
    private final CheckGrowthDecoder checkGrowthDecoder = new CheckGrowthDecoder();
    private final LookUpKeyEncoder lookUpKeyEncoder = new LookUpKeyEncoder();
    private final LookUpKeyDecoder lookUpKeyDecoder = new LookUpKeyDecoder();
    private final RelayDecoder relayDecoder = new RelayDecoder();
    private final ReplayDecoder replayDecoder = new ReplayDecoder();
    private final EncodedBackupRequestDecoder backupDecoder = new EncodedBackupRequestDecoder();

    void encode(Request request, MessageOutput output) {
        SessionId reader = request instanceof Request.SessionRead read ? read.session() : null;
        if (reader != null) {
            output.begin(sessionReadEncoder).epoch(reader.epoch()).clientId(reader.clientId());
        }
        if (request instanceof Command.Append append) {
            encodeAppend(append, output);
        } else if (request instanceof KeyedAppends keyed) {
            output.begin(keyedAppendsEncoder).appendCount(keyed.getAppends().size());
            for (Command.Append append : keyed.getAppends()) {
                encodeAppend(append, output);
            }
        } else if (request instanceof Request.Query query) {
            output.begin(queryEncoder).putQuery(query.query(), 0, query.query().length);
        } else if (request instanceof Command.Resolve resolve) {
            IdempotencyKey key = Objects.requireNonNullElse(resolve.key(), NO_KEY);
            encodeKeyTime(key, output);
            output.begin(resolveEncoder)
                    .epoch(resolve.session().epoch())
                    .firstSequence(resolve.firstSequence())
                    .count(resolve.count())
                    .hasKey(MessageOutput.toFlag(resolve.key() != null))
                    .clientId(resolve.session().clientId())
                    .putRecordKey(key.recordKey(), 0, key.recordKey().length)
                    .idempotencyKey(key.text());
        } else if (request instanceof Request.Read read) {
            output.begin(readEncoder)
                    .fromOffset(read.fromOffset())
                    .maxRecords(read.maxRecords())
                    .maxBytes(read.maxBytes())
                    .waitMillis(read.waitMillis())
                    .generation(read.generation());
        } else if (request instanceof Request.ReadRecords read) {
            output.begin(readRecordsEncoder)
                    .chainId(read.chainId())
                    .maxRecords(read.maxRecords())
                    .maxPayloadBytes(read.maxPayloadBytes())
                    .putOffsets(read.offsets(), 0, read.offsets().length);
        } else if (request instanceof Command.GrantEpoch grantEpoch) {
            output.begin(grantEpochEncoder)
                    .expectedEpoch(grantEpoch.expectedEpoch())
                    .clientId(grantEpoch.clientId())
                    .nonce(grantEpoch.nonce());
        } else if (request instanceof Command.Open open) {
            output.begin(openEncoder)
                    .epoch(open.session().epoch())
                    .clientId(open.session().clientId());
        } else if (request instanceof Command.Close close) {
            output.begin(closeEncoder)
                    .epoch(close.session().epoch())
                    .clientId(close.session().clientId());
        } else if (request instanceof Command.Trim trim) {
            output.begin(trimEncoder).beforeOffset(trim.beforeOffset()).generation(trim.generation());
        } else if (request instanceof Command.ResumeMessages resume) {
            output.begin(resumeMessagesEncoder)
                    .trimBeforeOffset(resume.trimBeforeOffset())
                    .generation(resume.generation());
        } else if (request instanceof Command.SetCheckpoint setCheckpoint) {
            output.begin(setCheckpointEncoder)
                    .checkpointOffset(setCheckpoint.offset())
                    .readIndex(setCheckpoint.readIndex())
                    .generation(setCheckpoint.generation())
                    .consumer(setCheckpoint.consumer());
        } else if (request instanceof Command.Administer administer) {
            output.begin(administerEncoder).putChange(administer.change(), 0, administer.change().length);
        } else if (request instanceof Request.GetEpoch getEpoch) {
            output.begin(getEpochEncoder).clientId(getEpoch.clientId());
        } else if (request instanceof Request.Describe) {
            output.begin(describeEncoder);
        } else if (request instanceof Request.CheckSession) {
            output.begin(checkSessionEncoder);
        } else if (request instanceof Request.GetMembership) {
            output.begin(getMembershipEncoder);
        } else if (request instanceof Request.TransferLeader transferLeader) {
            output.begin(transferLeaderEncoder).nodeId(transferLeader.nodeId());
        } else if (request instanceof Request.ForceRecovery recovery) {
            output.begin(forceRecoveryEncoder)
                    .nodeId(recovery.nodeId())
                    .generation(recovery.generation())
                    .lastTerm(recovery.lastTerm())
                    .lastIndex(recovery.lastIndex())
                    .keptIndex(recovery.keptIndex())
                    .wholeCopy(MessageOutput.toFlag(recovery.wholeCopy()))
                    .deadlineMillis(recovery.deadlineMillis());
        } else if (request instanceof Request.DescribeMessages) {
            output.begin(describeMessagesEncoder);
        } else if (request instanceof Request.DescribePair pair) {
            output.begin(describePairEncoder).otherShard(pair.otherShard());
        } else if (request instanceof Request.AwaitDelivery delivery) {
            output.begin(awaitDeliveryEncoder)
                    .destinationShard(delivery.destinationShard())
                    .pairNumber(delivery.pairNumber())
                    .generation(delivery.generation());
        } else if (request instanceof Request.AwaitReceipt receipt) {
            output.begin(awaitReceiptEncoder).streamEpoch(receipt.streamEpoch()).pairNumber(receipt.pairNumber());
        } else if (request instanceof Request.CheckGrowth check) {
            output.begin(checkGrowthEncoder).putBatch(check.batch(), 0, check.batch().length);
        } else if (request instanceof BackupRequest) {
            byte[] body = BackupLayouts.encode(request);
            output.begin(backupEncoder).putBody(body, 0, body.length);
        } else if (request instanceof Request.LookUpKey lookup) {
            IdempotencyKey key = Objects.requireNonNullElse(lookup.key(), NO_KEY);
            encodeKeyTime(key, output);
            output.begin(lookUpKeyEncoder)
                    .epoch(lookup.session().epoch())
                    .sequence(lookup.sequence())
                    .hasKey(MessageOutput.toFlag(lookup.key() != null))
                    .clientId(lookup.session().clientId())
                    .putRecordKey(key.recordKey(), 0, key.recordKey().length)
                    .idempotencyKey(key.text());
        } else if (request instanceof Request.Replay replay) {
            output.begin(replayEncoder);
            encode(replay.request(), output);
        } else if (request instanceof Request.Relay relay) {
            output.begin(relayEncoder).relayCount(relay.relayCount());
            encode(relay.request(), output);
        } else if (request instanceof Command command) {
            byte[] body = command.encodeBody();
            output.begin(encodedCommandEncoder)
                    .commandType(command.getType().getId())
                    .putBody(body, 0, body.length);
        } else {
            throw new IllegalArgumentException("no wire format for " + request.getClass());
        }
    }

    Request decode(MessageInput input) {
        return switch (input.peekTemplateId()) {
            case AppendDecoder.TEMPLATE_ID -> decodeAppend(input);
            case KeyedAppendsDecoder.TEMPLATE_ID -> decodeKeyedAppends(input);
            case QueryDecoder.TEMPLATE_ID -> {
                input.begin(queryDecoder);
                yield new Request.Query(input.readBytes());
            }
            case ResolveDecoder.TEMPLATE_ID -> decodeResolve(input, KeyTimes.NO_TIME);
            case ReadDecoder.TEMPLATE_ID -> {
                ReadDecoder fields = input.begin(readDecoder);
                yield new Request.Read(
                        fields.fromOffset(),
                        fields.maxRecords(),
                        fields.maxBytes(),
                        fields.waitMillis(),
                        fields.generation());
            }
            case ReadRecordsDecoder.TEMPLATE_ID -> {
                ReadRecordsDecoder fields = input.begin(readRecordsDecoder);
                yield new Request.ReadRecords(
                        input.readBytes(), fields.chainId(), fields.maxRecords(), fields.maxPayloadBytes());
            }
            case GrantEpochDecoder.TEMPLATE_ID -> {
                GrantEpochDecoder fields = input.begin(grantEpochDecoder);
                yield new Command.GrantEpoch(input.readText(), fields.expectedEpoch(), input.readText());
            }
            case OpenDecoder.TEMPLATE_ID -> {
                OpenDecoder fields = input.begin(openDecoder);
                yield new Command.Open(new SessionId(input.readText(), fields.epoch()));
            }
            case CloseDecoder.TEMPLATE_ID -> {
                CloseDecoder fields = input.begin(closeDecoder);
                yield new Command.Close(new SessionId(input.readText(), fields.epoch()));
            }
            case TrimDecoder.TEMPLATE_ID -> {
                TrimDecoder fields = input.begin(trimDecoder);
                yield new Command.Trim(fields.beforeOffset(), fields.generation());
            }
            case ResumeMessagesDecoder.TEMPLATE_ID -> {
                ResumeMessagesDecoder fields = input.begin(resumeMessagesDecoder);
                yield new Command.ResumeMessages(fields.trimBeforeOffset(), fields.generation());
            }
            case SetCheckpointDecoder.TEMPLATE_ID -> {
                SetCheckpointDecoder fields = input.begin(setCheckpointDecoder);
                yield new Command.SetCheckpoint(
                        input.readText(), fields.checkpointOffset(), fields.readIndex(), fields.generation());
            }
            case AdministerDecoder.TEMPLATE_ID -> {
                input.begin(administerDecoder);
                yield new Command.Administer(input.readBytes());
            }
            case EncodedCommandDecoder.TEMPLATE_ID -> {
                CommandType type =
                        CommandType.ofId(input.begin(encodedCommandDecoder).commandType());
                byte[] body = input.readBytes();
                yield type.decodeBody(body, 0, body.length);
            }
            case ForceRecoveryDecoder.TEMPLATE_ID -> {
                ForceRecoveryDecoder fields = input.begin(forceRecoveryDecoder);
                yield new Request.ForceRecovery(
                        fields.nodeId(),
                        fields.generation(),
                        fields.lastTerm(),
                        fields.lastIndex(),
                        fields.keptIndex(),
                        fields.wholeCopy() != 0,
                        fields.deadlineMillis());
            }
            case GetEpochDecoder.TEMPLATE_ID -> {
                input.begin(getEpochDecoder);
                yield new Request.GetEpoch(input.readText());
            }
            case DescribeDecoder.TEMPLATE_ID -> {
                input.begin(describeDecoder);
                yield new Request.Describe();
            }
            case GetMembershipDecoder.TEMPLATE_ID -> {
                input.begin(getMembershipDecoder);
                yield new Request.GetMembership();
            }
            case TransferLeaderDecoder.TEMPLATE_ID -> {
                TransferLeaderDecoder fields = input.begin(transferLeaderDecoder);
                yield new Request.TransferLeader(fields.nodeId());
            }
            case DescribeMessagesDecoder.TEMPLATE_ID -> {
                input.begin(describeMessagesDecoder);
                yield new Request.DescribeMessages();
            }
            case DescribePairDecoder.TEMPLATE_ID ->
                new Request.DescribePair(input.begin(describePairDecoder).otherShard());
            case AwaitDeliveryDecoder.TEMPLATE_ID -> {
                AwaitDeliveryDecoder fields = input.begin(awaitDeliveryDecoder);
                yield new Request.AwaitDelivery(fields.destinationShard(), fields.pairNumber(), fields.generation());
            }
            case AwaitReceiptDecoder.TEMPLATE_ID -> {
                AwaitReceiptDecoder fields = input.begin(awaitReceiptDecoder);
                yield new Request.AwaitReceipt(fields.streamEpoch(), fields.pairNumber());
            }
            case CheckGrowthDecoder.TEMPLATE_ID -> {
                input.begin(checkGrowthDecoder);
                yield new Request.CheckGrowth(input.readBytes());
            }
            case EncodedBackupRequestDecoder.TEMPLATE_ID -> {
                input.begin(backupDecoder);
                yield BackupLayouts.decode(BackupRequest.class, input.readBytes());
            }
            case LookUpKeyDecoder.TEMPLATE_ID -> decodeLookup(input, KeyTimes.NO_TIME);
            case KeyTimeDecoder.TEMPLATE_ID -> {
                long createdAtMillis = input.begin(keyTimeDecoder).createdAtMillis();
                yield input.peekTemplateId() == ResolveDecoder.TEMPLATE_ID
                        ? decodeResolve(input, createdAtMillis)
                        : decodeLookup(input, createdAtMillis);
            }
            case SessionReadDecoder.TEMPLATE_ID -> {
                SessionReadDecoder fields = input.begin(sessionReadDecoder);
                SessionId reader = new SessionId(input.readText(), fields.epoch());
                if (input.peekTemplateId() == CheckSessionDecoder.TEMPLATE_ID) {
                    input.begin(checkSessionDecoder);
                    yield new Request.CheckSession(reader);
                }
                if (input.peekTemplateId() != ReadDecoder.TEMPLATE_ID
                        && input.peekTemplateId() != QueryDecoder.TEMPLATE_ID) {
                    throw input.createUnknownTemplateError("SessionRead");
                }
                yield ((Request.SessionRead) decode(input)).withSession(reader);
            }
            case RelayDecoder.TEMPLATE_ID -> {
                int relayCount = input.begin(relayDecoder).relayCount();
                if (input.peekTemplateId() == RelayDecoder.TEMPLATE_ID) {
                    throw input.createUnknownTemplateError("relayed Request");
                }
                yield new Request.Relay(relayCount, decode(input));
            }
            case ReplayDecoder.TEMPLATE_ID -> {
                input.begin(replayDecoder);
                // Unbounded nesting would overflow the stack.
                if (input.peekTemplateId() == ReplayDecoder.TEMPLATE_ID
                        || input.peekTemplateId() == RelayDecoder.TEMPLATE_ID) {
                    throw input.createUnknownTemplateError("replayed Request");
                }
                yield new Request.Replay(decode(input));
            }
            default -> throw input.createUnknownTemplateError("Request");
        };
    }

    private void encodeKeyTime(IdempotencyKey key, MessageOutput output) {
        if (key.createdAtMillis() != KeyTimes.NO_TIME) {
            output.begin(keyTimeEncoder).createdAtMillis(key.createdAtMillis());
        }
    }

    private Command.Resolve decodeResolve(MessageInput input, long createdAtMillis) {
        ResolveDecoder fields = input.begin(resolveDecoder);
        return new Command.Resolve(
                new SessionId(input.readText(), fields.epoch()),
                fields.firstSequence(),
                fields.count(),
                readKey(input, fields.hasKey() != 0, createdAtMillis));
    }

    private Request.LookUpKey decodeLookup(MessageInput input, long createdAtMillis) {
        LookUpKeyDecoder fields = input.begin(lookUpKeyDecoder);
        return new Request.LookUpKey(
                new SessionId(input.readText(), fields.epoch()),
                fields.sequence(),
                readKey(input, fields.hasKey() != 0, createdAtMillis));
    }

    private static @Nullable IdempotencyKey readKey(MessageInput input, boolean hasKey, long createdAtMillis) {
        IdempotencyKey key = new IdempotencyKey(input.readBytes(), input.readText(), createdAtMillis);
        return hasKey ? key : null;
    }

    private void encodeAppend(Command.Append append, MessageOutput output) {
        output.begin(appendEncoder).putBatch(append.batch(), 0, append.batch().length);
    }

    private Command.Append decodeAppend(MessageInput input) {
        input.begin(appendDecoder);
        return new Command.Append(input.readBytes());
    }

    private Request decodeKeyedAppends(MessageInput input) {
        int appendCount = input.begin(keyedAppendsDecoder).appendCount();
        Limits.checkRange("appendCount", appendCount, 1, KeyedAppends.MAX_APPENDS);
        List<Command.Append> appends = new ArrayList<>(appendCount);
        while (appends.size() < appendCount) {
            appends.add(decodeAppend(input));
        }
        KeyedAppends request = new KeyedAppends(appends);
        // The event loop then finds the result.
        request.findValidIds();
        return request;
    }
}

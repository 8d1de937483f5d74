package io.fencelog.protocol.codec;

import static io.fencelog.protocol.codec.MessageInput.checkBlockLength;
import static io.fencelog.protocol.codec.MessageOutput.toFlag;
import static io.fencelog.protocol.codec.MessageOutput.toOrdinal;

import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.LinkTiming;
import io.fencelog.protocol.LoadReport;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.sbe.BundleDecoder;
import io.fencelog.protocol.codec.sbe.CallDecoder;
import io.fencelog.protocol.codec.sbe.CallEncoder;
import io.fencelog.protocol.codec.sbe.CallReplyDecoder;
import io.fencelog.protocol.codec.sbe.CallReplyEncoder;
import io.fencelog.protocol.codec.sbe.ChunkFetchDecoder;
import io.fencelog.protocol.codec.sbe.DeliveriesDecoder;
import io.fencelog.protocol.codec.sbe.HashReportDecoder;
import io.fencelog.protocol.codec.sbe.HeartbeatDecoder;
import io.fencelog.protocol.codec.sbe.HeartbeatEncoder;
import io.fencelog.protocol.codec.sbe.HelloDecoder;
import io.fencelog.protocol.codec.sbe.HelloEncoder;
import io.fencelog.protocol.codec.sbe.LeadersDecoder;
import io.fencelog.protocol.codec.sbe.LeadersEncoder;
import io.fencelog.protocol.codec.sbe.LoadReportDecoder;
import io.fencelog.protocol.codec.sbe.LoadReportEncoder;
import io.fencelog.protocol.codec.sbe.PingDecoder;
import io.fencelog.protocol.codec.sbe.PingEncoder;
import io.fencelog.protocol.codec.sbe.ReadinessDecoder;
import io.fencelog.protocol.codec.sbe.ReadinessEncoder;
import io.fencelog.protocol.codec.sbe.ReceiptsDecoder;
import io.fencelog.protocol.codec.sbe.RevocationFetchDecoder;
import io.fencelog.protocol.codec.sbe.RevocationFetchEncoder;
import io.fencelog.protocol.codec.sbe.RevocationsDecoder;
import io.fencelog.protocol.codec.sbe.RevocationsEncoder;
import io.fencelog.protocol.codec.sbe.TopologyDecoder;
import io.fencelog.protocol.codec.sbe.TopologyPollDecoder;
import io.fencelog.protocol.codec.sbe.TopologyPollEncoder;
import io.fencelog.protocol.codec.sbe.WindowDecoder;
import io.fencelog.protocol.codec.sbe.WindowEncoder;
import io.netty.buffer.ByteBuf;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes messages, copying each payload once. An instance belongs to one thread. */
public final class MessageCodec {
    private static final Health[] HEALTH_VALUES = Health.values();
    private static final TrafficClass[] TRAFFIC_CLASSES = TrafficClass.values();
    private static final CallClass[] CALL_CLASSES = CallClass.values();

    private final MessageOutput output = new MessageOutput();
    private final MessageInput input = new MessageInput();
    private final RequestCodec requestCodec = new RequestCodec();
    private final ReplyCodec replyCodec = new ReplyCodec();
    private final BundleCodec bundleCodec = new BundleCodec();
    private final DeliveryCodec deliveryCodec = new DeliveryCodec();
    private final HelloEncoder helloEncoder = new HelloEncoder();
    private final CallEncoder callEncoder = new CallEncoder();
    private final CallReplyEncoder callReplyEncoder = new CallReplyEncoder();
    private final PingEncoder pingEncoder = new PingEncoder();
    private final ReadinessEncoder readinessEncoder = new ReadinessEncoder();
    private final WindowEncoder windowEncoder = new WindowEncoder();
    private final LeadersEncoder leadersEncoder = new LeadersEncoder();
    private final HeartbeatEncoder heartbeatEncoder = new HeartbeatEncoder();
    private final LoadReportEncoder loadEncoder = new LoadReportEncoder();
    private final TopologyPollEncoder topologyPollEncoder = new TopologyPollEncoder();
    private final HelloDecoder helloDecoder = new HelloDecoder();
    private final CallDecoder callDecoder = new CallDecoder();
    private final CallReplyDecoder callReplyDecoder = new CallReplyDecoder();
    private final PingDecoder pingDecoder = new PingDecoder();
    private final ReadinessDecoder readinessDecoder = new ReadinessDecoder();
    private final WindowDecoder windowDecoder = new WindowDecoder();
    private final LeadersDecoder leadersDecoder = new LeadersDecoder();
    private final HeartbeatDecoder heartbeatDecoder = new HeartbeatDecoder();
    private final LoadReportDecoder loadDecoder = new LoadReportDecoder();
    private final TopologyPollDecoder topologyPollDecoder = new TopologyPollDecoder();

    // Created on first use, so that a client never loads their classes.
    private @Nullable RaftCodec raftCodec;
    private @Nullable CatchUpCodec catchUpCodec;

    /** Appends {@code message} to {@code frame}, which grows as needed and must not be a composite buffer. */
    public void encode(Message message, ByteBuf frame) {
        output.attach(frame);
        if (message instanceof Message.Call call) {
            output.begin(callEncoder).callId(call.callId()).shard(call.shard());
            requestCodec.encode(call.request(), output);
        } else if (message instanceof Message.CallReply callReply) {
            output.begin(callReplyEncoder).callId(callReply.callId());
            replyCodec.encode(callReply.reply(), output);
        } else if (message instanceof PeerMessage.Bundle bundle) {
            bundleCodec.encode(bundle, output);
        } else if (message instanceof RaftMessage raftMessage) {
            getRaftCodec().encode(raftMessage, output);
        } else if (message instanceof PeerMessage.Deliveries deliveries) {
            deliveryCodec.encodeDeliveries(deliveries, output);
        } else if (message instanceof PeerMessage.Receipts receipts) {
            deliveryCodec.encodeReceipts(receipts, output);
        } else if (message instanceof PeerMessage.Heartbeat heartbeat) {
            encodeHeartbeat(heartbeat);
        } else if (message instanceof Message.Ping) {
            output.begin(pingEncoder);
        } else if (message instanceof Message.Readiness readiness) {
            output.begin(readinessEncoder).ready(toFlag(readiness.ready()));
        } else if (message instanceof Message.Window window) {
            output.begin(windowEncoder).callClass(toOrdinal(window.callClass())).bytes(window.bytes());
        } else if (message instanceof Message.Leaders leaders) {
            encodeLeaders(leaders.leaders());
        } else if (message instanceof Message.Topology topology) {
            MetadataCodec.encode(topology.metadata(), output);
        } else if (message instanceof PeerMessage.TopologyPoll poll) {
            output.begin(topologyPollEncoder).knownVersion(poll.knownVersion());
        } else if (message instanceof PeerMessage.HashReport report) {
            HashReportCodec.encode(report, output);
        } else if (message instanceof PeerMessage.Revocations revocations) {
            output.begin(new RevocationsEncoder())
                    .digest(revocations.digest())
                    .unsentCount(revocations.unsentCount())
                    .lines(revocations.lines());
        } else if (message instanceof PeerMessage.RevocationFetch) {
            output.begin(new RevocationFetchEncoder());
        } else if (message instanceof Message.Hello hello) {
            encodeHello(hello);
        } else {
            getCatchUpCodec().encode((CatchUpMessage) message, output);
        }
        output.finish();
    }

    /**
     * Decodes the next message of {@code frame} and advances its reader index. The result shares no memory with it.
     *
     * @throws IllegalArgumentException if the readable bytes do not start with a whole, valid message
     */
    public Message decode(ByteBuf frame) {
        input.attach(frame);
        try {
            Message message = decodeMessage();
            frame.skipBytes(input.getPosition());
            return message;
        } catch (IndexOutOfBoundsException | BufferUnderflowException exception) {
            throw new IllegalArgumentException(
                    "message is truncated or has a value out of range: " + exception.getMessage(), exception);
        }
    }

    private Message decodeMessage() {
        int templateId = input.peekTemplateId();
        if (templateId >= ChunkFetchDecoder.TEMPLATE_ID) {
            return getCatchUpCodec().decode(input);
        }
        if (templateId > BundleDecoder.TEMPLATE_ID) {
            return getRaftCodec().decode(input);
        }
        return switch (templateId) {
            case CallDecoder.TEMPLATE_ID -> {
                CallDecoder fields = input.begin(callDecoder);
                yield new Message.Call(fields.callId(), fields.shard(), requestCodec.decode(input));
            }
            case CallReplyDecoder.TEMPLATE_ID ->
                new Message.CallReply(input.begin(callReplyDecoder).callId(), replyCodec.decode(input));
            case BundleDecoder.TEMPLATE_ID -> bundleCodec.decode(input);
            case DeliveriesDecoder.TEMPLATE_ID -> deliveryCodec.decodeDeliveries(input);
            case ReceiptsDecoder.TEMPLATE_ID -> deliveryCodec.decodeReceipts(input);
            case HeartbeatDecoder.TEMPLATE_ID -> decodeHeartbeat();
            case HashReportDecoder.TEMPLATE_ID -> HashReportCodec.decode(input);
            case PingDecoder.TEMPLATE_ID -> {
                input.begin(pingDecoder);
                yield new Message.Ping();
            }
            case WindowDecoder.TEMPLATE_ID ->
                new Message.Window(CALL_CLASSES[input.begin(windowDecoder).callClass()], windowDecoder.bytes());
            case ReadinessDecoder.TEMPLATE_ID ->
                new Message.Readiness(input.begin(readinessDecoder).ready() != 0);
            case LeadersDecoder.TEMPLATE_ID -> new Message.Leaders(decodeLeaders());
            case TopologyDecoder.TEMPLATE_ID -> new Message.Topology(MetadataCodec.decode(input));
            case TopologyPollDecoder.TEMPLATE_ID ->
                new PeerMessage.TopologyPoll(input.begin(topologyPollDecoder).knownVersion());
            case RevocationsDecoder.TEMPLATE_ID -> {
                RevocationsDecoder decoder = input.begin(new RevocationsDecoder());
                yield new PeerMessage.Revocations(decoder.digest(), decoder.unsentCount(), input.readText());
            }
            case RevocationFetchDecoder.TEMPLATE_ID -> {
                input.begin(new RevocationFetchDecoder());
                yield new PeerMessage.RevocationFetch();
            }
            case HelloDecoder.TEMPLATE_ID -> decodeHello();
            default -> throw input.createUnknownTemplateError("Message");
        };
    }

    private void encodeHello(Message.Hello hello) {
        NodeIdentity identity = hello.identity();
        output.begin(helloEncoder)
                .minWireVersion(hello.minWireVersion())
                .maxWireVersion(hello.maxWireVersion())
                .nodeId(hello.nodeId())
                .trafficClass(toOrdinal(hello.trafficClass()))
                .instanceId(identity.cluster().instanceId())
                .foundingHash(identity.cluster().foundingHash())
                .shardCount(identity.cluster().shardCount())
                .replicaCount(identity.cluster().replicaCount())
                .bootId(identity.bootId())
                .directoryId(identity.directoryId())
                .startedEmpty(toFlag(identity.startedEmpty()))
                .addressCheck(toFlag(hello.addressCheck()))
                .clusterId(hello.clusterId());
    }

    private Message decodeHello() {
        HelloDecoder fields = input.begin(
                helloDecoder, HelloDecoder.maxWireVersionSinceVersion(), HelloDecoder.maxWireVersionEncodingOffset());
        ClusterIdentity cluster = new ClusterIdentity(
                fields.instanceId(), fields.foundingHash(), fields.shardCount(), fields.replicaCount());
        return new Message.Hello(
                fields.minWireVersion(),
                fields.maxWireVersion(),
                input.readText(),
                fields.nodeId(),
                TRAFFIC_CLASSES[fields.trafficClass()],
                new NodeIdentity(cluster, fields.bootId(), fields.directoryId(), fields.startedEmpty() != 0),
                fields.addressCheck() != 0);
    }

    private void encodeHeartbeat(PeerMessage.Heartbeat heartbeat) {
        LinkTiming timing = heartbeat.timing();
        output.begin(heartbeatEncoder)
                .diskPosition(heartbeat.diskPosition())
                .observedDiskPosition(heartbeat.observedDiskPosition())
                .metadataVersion(heartbeat.metadataVersion())
                .machineVersion(heartbeat.machineVersion())
                .health(toOrdinal(heartbeat.health()))
                .refusedGrowthMask(heartbeat.refusedGrowthMask())
                .wallMillis(heartbeat.wallMillis())
                .sequence(timing.sequence())
                .sequenceGapCount(timing.sequenceGapCount())
                .sendMicros(timing.sendMicros())
                .echoMicros(timing.echoMicros())
                .delayMicros(timing.delayMicros())
                .lossCount(timing.lossCount());
        encodeLeaders(heartbeat.leaders());
        encodeLoad(heartbeat.load());
    }

    private Message decodeHeartbeat() {
        HeartbeatDecoder fields = input.begin(heartbeatDecoder);
        return new PeerMessage.Heartbeat(
                fields.diskPosition(),
                fields.observedDiskPosition(),
                fields.metadataVersion(),
                fields.machineVersion(),
                HEALTH_VALUES[fields.health()],
                fields.refusedGrowthMask(),
                fields.wallMillis(),
                new LinkTiming(
                        fields.sequence(),
                        fields.sequenceGapCount(),
                        fields.sendMicros(),
                        fields.echoMicros(),
                        fields.delayMicros(),
                        fields.lossCount()),
                decodeLeaders(),
                decodeLoad());
    }

    private void encodeLoad(LoadReport load) {
        LoadReportEncoder.RatesEncoder group = output.begin(loadEncoder)
                .queueWaitMicros(load.queueWaitMicros())
                .serviceDelayMicros(load.serviceDelayMicros())
                .loopDelayMicros(load.loopDelayMicros())
                .requestedShard(load.requestedShard())
                .ratesCount(load.rates().size());
        for (LoadReport.ShardRate rate : load.rates()) {
            group.next().shard(rate.shard()).bytesPerSecond(rate.bytesPerSecond());
        }
    }

    private LoadReport decodeLoad() {
        LoadReportDecoder fields = input.begin(loadDecoder);
        LoadReportDecoder.RatesDecoder group = fields.rates();
        checkBlockLength(group.actingBlockLength(), LoadReportDecoder.RatesDecoder.sbeBlockLength());
        List<LoadReport.ShardRate> rates = new ArrayList<>();
        while (group.hasNext()) {
            group.next();
            rates.add(new LoadReport.ShardRate(group.shard(), group.bytesPerSecond()));
        }
        return new LoadReport(
                fields.queueWaitMicros(),
                fields.serviceDelayMicros(),
                fields.loopDelayMicros(),
                fields.requestedShard(),
                rates);
    }

    private void encodeLeaders(List<ShardLeader> leaders) {
        LeadersEncoder.ShardsEncoder group = output.begin(leadersEncoder).shardsCount(leaders.size());
        for (ShardLeader leader : leaders) {
            group.next().shard(leader.shard()).term(leader.term()).nodeId(leader.nodeId());
        }
    }

    private List<ShardLeader> decodeLeaders() {
        LeadersDecoder.ShardsDecoder group = input.begin(leadersDecoder).shards();
        checkBlockLength(group.actingBlockLength(), LeadersDecoder.ShardsDecoder.sbeBlockLength());
        List<ShardLeader> leaders = new ArrayList<>();
        while (group.hasNext()) {
            group.next();
            leaders.add(new ShardLeader(group.shard(), group.term(), group.nodeId()));
        }
        return leaders;
    }

    private RaftCodec getRaftCodec() {
        if (raftCodec == null) {
            raftCodec = new RaftCodec();
        }
        return raftCodec;
    }

    private CatchUpCodec getCatchUpCodec() {
        if (catchUpCodec == null) {
            catchUpCodec = new CatchUpCodec();
        }
        return catchUpCodec;
    }
}

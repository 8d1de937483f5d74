package io.fencelog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.admin.MetadataChange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessPolicyTest {
    @ParameterizedTest
    @CsvSource({
        "CLIENT, engine, true",
        "CLIENT, engine.7, true",
        "CLIENT, engine-7, false",
        "CLIENT, engin, false",
        "CLIENT, other.engine, false",
        "READER, engine, false",
        "ADMIN, other, true"
    })
    void bindsClientIdsAndConsumersToTheIdentity(CallerRole role, String name, boolean allowed) {
        SessionId session = new SessionId(name, 1);
        List<Request> requests = List.of(
                new Command.Append(RecordBatch.encode(session, 1, List.of(new TestRecord(new byte[1], new byte[1])))),
                new Command.Resolve(session, 1, 1),
                new Command.GrantEpoch(name, 0, "nonce"),
                new Command.Open(session),
                new Command.Close(session),
                new Command.SetCheckpoint(name, 0));
        assertThat(requests).allMatch(request -> isAllowed(role, request) == allowed);
    }

    @ParameterizedTest
    @CsvSource({"READER, false", "CONSUMER, false", "CLIENT, false", "ADMIN, true", "NODE, true"})
    void reservesAdministrationAndAllowsReads(CallerRole role, boolean administrator) {
        assertThat(List.<Request>of(
                        new Command.Trim(1), new Command.Administer(new byte[1]), new Request.TransferLeader(1)))
                .allMatch(request -> isAllowed(role, request) == administrator);
        assertThat(List.<Request>of(
                        new Request.Read(0, 1, 1, 0, 0),
                        new Request.Query(new byte[1]),
                        new Request.Describe(),
                        new Request.CheckSession(new SessionId("engine", 1))))
                .allMatch(request -> isAllowed(role, request));
    }

    @ParameterizedTest
    @CsvSource({"READER, false", "CONSUMER, false", "CLIENT, true", "ADMIN, true"})
    void letsEveryWriterSendKeyedAppendsButNoSessionsAppendAmongThem(CallerRole role, boolean allowed) {
        byte[] key = {1};
        Command.Append keyed = KeyedBatch.createAppend(KeyId.of(key, "deposit-1"), key, key, "deposit-1");
        assertThat(isAllowed(role, new KeyedAppends(List.of(keyed, keyed)))).isEqualTo(allowed);

        Command.Append foreign =
                new Command.Append(RecordBatch.encode(new SessionId("other", 1), 1, List.of(new TestRecord(key, key))));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new KeyedAppends(List.of(keyed, foreign)))
                .withMessageContaining("index=1 has no idempotency key");
    }

    @Test
    void letsAConsumerChangeOnlyItsCheckpoints() {
        SessionId session = new SessionId("engine", 1);
        byte[] key = {1};

        assertThat(isAllowed(CallerRole.CONSUMER, new Command.SetCheckpoint("engine.audit", 1)))
                .isTrue();
        assertThat(List.<Request>of(
                        new Command.SetCheckpoint("other", 1),
                        new Command.GrantEpoch("engine", 0, "nonce"),
                        new Command.Resolve(session, 1, 1),
                        new Command.Append(RecordBatch.encode(session, 1, List.of(new TestRecord(key, key)))),
                        KeyedBatch.createAppend(KeyId.of(key, "deposit-1"), key, key, "deposit-1")))
                .noneMatch(request -> isAllowed(CallerRole.CONSUMER, request));
    }

    @ParameterizedTest
    @CsvSource({
        "CONSUMER, archiver, fencelog-backup.archiver.1f, true",
        "CONSUMER, reports, fencelog-backup.archiver.1f, false",
        "CONSUMER, archiver, fencelog-backup.archiver.eu.1f, false",
        "CONSUMER, archiver, fencelog-backup.1f, false",
        "CONSUMER, 1f, fencelog-backup.1f, false",
        "CONSUMER, fencelog-backup, fencelog-backup.1f, false",
        "CLIENT, fencelog-backup, fencelog-backup.1f, false",
        "CLIENT, archiver, fencelog-backup.archiver.1f, false",
        "READER, archiver, fencelog-backup.archiver.1f, false",
        "ADMIN, operator, fencelog-backup.archiver.1f, true"
    })
    void bindsABackupCheckpointToItsConsumer(CallerRole role, String identity, String name, boolean allowed) {
        assertThat(List.of(
                        new Command.SetCheckpoint(name, 1),
                        new Command.SetCheckpoint(name, Command.SetCheckpoint.DELETE)))
                .allMatch(request -> (AccessPolicy.findDenial(new Caller(identity, role), request) == null) == allowed);
    }

    @ParameterizedTest
    @EnumSource(CallerRole.class)
    void letsEveryRoleWaitForAMessage(CallerRole role) {
        RequestId message = RequestId.parse("shard:7:900000000000000003:15");

        assertThat(isAllowed(role, new Command.Resolve(SessionId.of(message), 15, 1)))
                .isTrue();
    }

    @Test
    void describesAdministrativeActionsOnly() {
        Caller admin = new Caller("operator", CallerRole.ADMIN);
        Request change = new Command.Administer(new MetadataChange.DrainNode(1, 3).encode());
        assertThat(AccessPolicy.describeAdministrativeAction(admin, change)).contains("DrainNode", "nodeId=3");
        assertThat(AccessPolicy.describeAdministrativeAction(admin, new Command.Trim(9, 0)))
                .isEqualTo("Trim[beforeOffset=9, generation=0]");
        assertThat(AccessPolicy.describeAdministrativeAction(admin, new Command.GrantEpoch("engine", 1, "n")))
                .contains("engine");
        assertThat(List.<Request>of(
                        new Command.SetCheckpoint("engine", 5), new Command.Close(new SessionId("engine", 1))))
                .allSatisfy(request -> assertThat(AccessPolicy.describeAdministrativeAction(admin, request))
                        .contains("engine"));
        assertThat(AccessPolicy.describeAdministrativeAction(admin, new Command.GrantEpoch("operator", 1, "n")))
                .isNull();
    }

    @Test
    void describesEachActionWithItsParameters() {
        Caller admin = new Caller("operator", CallerRole.ADMIN);
        IdempotencyKey key = new IdempotencyKey(new byte[] {'7'}, "rent");
        Request append = KeyedBatch.createAppend(key.getId(), key.recordKey(), new byte[] {1}, key.text());

        assertThat(Stream.of(
                                new Command.ResumeMessages(4, 0),
                                new Request.Replay(append),
                                new Request.Replay(key.createResolve()))
                        .map(request -> AccessPolicy.describeAdministrativeAction(admin, request)))
                .containsExactly(
                        "ResumeMessages[trimBeforeOffset=4, generation=0]",
                        "Replay[Append[recordKeyHex=37, idempotencyKey=rent]]",
                        "Replay[Resolve[recordKeyHex=37, idempotencyKey=rent]]");
    }

    @Test
    void parsesSubjectFromAnotherCa() {
        assertThat(Caller.parseSubject("CN=engine,OU=Payments,OU=Client,O=Example\\, Inc.,C=GB"))
                .isEqualTo(new Caller("engine", CallerRole.CLIENT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CN=engine,OU=client+OU=billing", "CN=engine+OU=client", "O=a+ou=client,cn=engine"})
    void parsesRelativeNameWithSeveralAttributes(String subject) {
        assertThat(Caller.parseSubject(subject)).isEqualTo(new Caller("engine", CallerRole.CLIENT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"app", "app.", "app.eu", "app.eu.1", "app-eu.1"})
    void givesEachClientIdOneOwner(String clientId) {
        assertThat(List.of("app", "app.", "app.eu", "app.eu.1", "app-eu"))
                .filteredOn(identity -> AccessPolicy.findDenial(
                                new Caller(identity, CallerRole.CLIENT), new Command.GrantEpoch(clientId, 1, "nonce"))
                        == null)
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CN=engine",
                "OU=admin",
                "CN=engine,OU=client,OU=admin",
                "CN=engine,O=a\\,OU=admin",
                "CN=a,CN=b,OU=client",
                "CN=engine,OU=reader+OU=admin",
                "CN=a+CN=b,OU=client"
            })
    void refusesSubjectWithoutExactlyOneIdentityAndRole(String subject) {
        assertThatThrownBy(() -> Caller.parseSubject(subject)).hasMessageContaining("must have one CN");
    }

    private static boolean isAllowed(CallerRole role, Request request) {
        return AccessPolicy.findDenial(new Caller("engine", role), request) == null;
    }

    private record TestRecord(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}
}

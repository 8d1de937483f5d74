package io.fencelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Version;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.client.AuditReport;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.status.StatusReport;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;

class OpenApiTest {
    private static JsonNode document;
    private static List<Route> routes;

    @BeforeAll
    static void fetchDocument() throws IOException {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            String yaml = connection.fetchResponse("GET /openapi.yaml", "").body();
            document = Response.JSON.valueToTree(new Load(LoadSettings.builder().build()).loadFromString(yaml));
        }
        routes = HttpListener.listRoutes(
                new StatusRoutes(null, null, null, null, null),
                new AdminRoutes(null, new ClusterStatusFetcher(null, null, null)));
    }

    @Test
    void describesExactlyTheRoutesWithTheirParametersAndFields() {
        List<Route> documented = new ArrayList<>();
        document.get("paths")
                .forEachEntry((path, operations) -> operations.forEachEntry(
                        (method, operation) -> documented.add(toRoute(path, method, operation))));
        assertThat(routes)
                .map(route ->
                        new Route(route.method(), route.segments(), route.queryParameters(), route.bodyFields(), null))
                .containsExactlyInAnyOrderElementsOf(documented);
    }

    @Test
    void reportsTheRelease() {
        assertThat(document.at("/info/version").asString()).isEqualTo(Version.CURRENT);
    }

    @Test
    void resolvesEveryReference() {
        assertThat(document.findValuesAsString("$ref"))
                .isNotEmpty()
                .allMatch(reference -> document.at(reference.substring(1)).isObject());
    }

    @ParameterizedTest
    @ValueSource(classes = {StatusReport.class, ReplicaStatus.class, NodeInfo.class, AuditReport.class})
    void describesEveryFieldOfSerializedRecord(Class<?> type) {
        assertThat(type.getRecordComponents())
                .extracting(RecordComponent::getName)
                .containsExactlyElementsOf(document.at("/components/schemas/" + type.getSimpleName() + "/properties")
                        .propertyNames());
    }

    @Test
    void describesEveryLedgerResult() {
        assertThat(LedgerStatus.values())
                .extracting(LedgerStatus::getText)
                .containsExactlyElementsOf(document.at("/components/schemas/LedgerStatus/enum")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList());
    }

    private static Route toRoute(String path, String method, JsonNode operation) {
        List<String> queryParameters = operation
                .path("parameters")
                .valueStream()
                .map(reference -> document.at(reference.get("$ref").asString().substring(1)))
                .filter(parameter -> parameter.get("in").asString().equals("query"))
                .map(parameter -> parameter.get("name").asString())
                .toList();
        JsonNode fields = operation.at("/requestBody/content/application~1json/schema/properties");
        return new Route(
                HttpMethod.valueOf(method.toUpperCase(Locale.ROOT)),
                Route.splitPath(path),
                queryParameters,
                List.copyOf(fields.propertyNames()),
                null);
    }
}

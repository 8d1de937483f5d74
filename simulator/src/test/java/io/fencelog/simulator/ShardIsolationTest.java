package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.replica.Replica;
import io.fencelog.replica.messages.Outbox;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Shards are applied at the same time. One simulated thread cannot show a data race, so this looks for its cause. */
class ShardIsolationTest extends MessageScenario {
    @Test
    void statesOfTwoShardsShareNoMutableObject() throws IllegalAccessException {
        startFundedCluster(Release.CURRENT);
        commitTransfers(1, 5);
        awaitCredits(1, 5, 1000);

        Set<Object> ownedObjects = createIdentitySet();
        for (Replica replica : cluster.getNode(getLeaderId(SHARD)).getReplicas()) {
            Set<Object> reachable = createIdentitySet();
            collectReachable(replica.getState(), reachable);
            assertThat(reachable).anyMatch(Outbox.class::isInstance);
            assertThat(reachable.stream()
                            .filter(object -> isMutable(object) && !ownedObjects.add(object))
                            .map(object -> object.getClass().getName())
                            .distinct())
                    .isEmpty();
        }
    }

    private static Set<Object> createIdentitySet() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }

    private static void collectReachable(Object object, Set<Object> reachable) throws IllegalAccessException {
        if (object == null || object instanceof Enum || !reachable.add(object)) {
            return;
        }
        List<Object> children = new ArrayList<>();
        if (object instanceof Object[] array) {
            children.addAll(Arrays.asList(array));
        } else if (object instanceof Collection<?> collection) {
            children.addAll(collection);
        } else if (object instanceof Map<?, ?> map) {
            children.addAll(map.keySet());
            children.addAll(map.values());
        }
        for (Field field : listProjectFields(object)) {
            field.setAccessible(true);
            children.add(field.get(object));
        }
        for (Object child : children) {
            collectReachable(child, reachable);
        }
    }

    private static boolean isMutable(Object object) {
        if (object.getClass().isArray()) {
            // The empty partitions of all row indexes are one constant of one element.
            return Array.getLength(object) > (object instanceof int[] ? 1 : 0);
        }
        if (isProjectClass(object.getClass())) {
            return listProjectFields(object).stream().anyMatch(field -> !Modifier.isFinal(field.getModifiers()));
        }
        return !object.getClass()
                .getName()
                .matches("java\\.lang\\.(Class|String|Long|Integer|Boolean)|java\\.util\\..*(Immutable|Empty).*");
    }

    private static List<Field> listProjectFields(Object object) {
        List<Field> fields = new ArrayList<>();
        for (Class<?> type = object.getClass(); isProjectClass(type); type = type.getSuperclass()) {
            fields.addAll(Arrays.asList(type.getDeclaredFields()));
        }
        fields.removeIf(field -> Modifier.isStatic(field.getModifiers()));
        return fields;
    }

    private static boolean isProjectClass(Class<?> type) {
        return type.getName().startsWith("io.fencelog.");
    }
}

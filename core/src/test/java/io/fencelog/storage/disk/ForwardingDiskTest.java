package io.fencelog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

class ForwardingDiskTest {
    /** An inherited default method would silently replace the real disk's implementation. */
    @Test
    void overridesEveryDefaultMethod() {
        assertThat(ForwardingDisk.class.getNestMembers())
                .hasSize(2)
                .allSatisfy(type -> assertThat(type.getMethods()).noneMatch(Method::isDefault));
    }
}

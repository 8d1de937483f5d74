package io.fencelog.raft.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.model.RecoveryModel.Outcome;
import io.fencelog.raft.model.RecoveryModel.Rule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryModelTest {
    @ParameterizedTest
    @CsvSource({"CURRENT, 3, 1, SAFE", "ANSWERS_BEFORE_SKIP, 3, 1, LOST_WRITE", "NO_ABSTENTION, 2, 0, TWO_LEADERS"})
    void onlyTheCurrentRuleIsSafe(Rule rule, int maxTerm, int maxEntryCount, Outcome expected) {
        assertThat(new RecoveryModel(rule, maxTerm, maxEntryCount)
                        .searchStates()
                        .outcome())
                .isEqualTo(expected);
    }
}

package io.fencelog.ledger;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccountsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"0", "70", "9223372036854775807", "9223372036854775808", "18446744073709551623", "-7", "7a", ""})
    void acceptsAnAccountsKeyAndAKeyThatIsNoAccount(String key) {
        assertThatCode(() -> Accounts.checkSpelling(key.getBytes(StandardCharsets.UTF_8)))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"00", "-0", "07", "+7", " 7", "7\n", "٧", "09223372036854775807"})
    void refusesAnotherSpellingOfAnAccount(String key) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Accounts.checkSpelling(key.getBytes(StandardCharsets.UTF_8)))
                .withMessageContaining("is not the record key of account=");
    }
}

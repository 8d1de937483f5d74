package io.fencelog.cli;

import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The parameters {@code ACCOUNT AMOUNT}. */
final class AmountParameters {
    @Mixin
    AccountParameter account = new AccountParameter();

    @Parameters(
            index = "1",
            paramLabel = "AMOUNT",
            converter = Converter.class,
            description = "A positive integer, in minor units.")
    long amount;

    /** People type an amount as it is printed on an invoice, so the error says what is expected. */
    static final class Converter implements CommandLine.ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                return Long.valueOf(text);
            } catch (NumberFormatException e) {
                throw new CommandLine.TypeConversionException("'" + text
                        + "' is not a 64-bit integer; an amount is in minor units, such as 123450 for 1,234.50");
            }
        }
    }
}

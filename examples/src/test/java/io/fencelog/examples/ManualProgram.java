package io.fencelog.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The Java blocks of a page as one program, whose "prints" comments are its expected output. */
record ManualProgram(String code) {
    static ManualProgram readPage(String page) throws IOException {
        return new ManualProgram(String.join("", findAll("(?s)```java\n(.*?)```", Files.readString(Path.of(page)))));
    }

    /** Returns the name of a source file that connects to the value of the Java expression {@code server}. */
    String writeSource(Path directory, String server) throws IOException {
        String imports = String.join("\n", findAll("(?m)^(import .*)$", code));
        String statements = code.replaceAll("(?m)^import .*$", "").replace("\"localhost:7410\"", server);
        String source = "%s\nclass Manual { public static void main(String[] arguments) throws Exception {\n%s}}"
                .formatted(imports, statements);
        return Files.writeString(directory.resolve("Manual.java"), source).toString();
    }

    void assertOutput(JavaProcess process) throws IOException, InterruptedException {
        try (process) {
            assertThat(process.awaitSuccess()).isNotEmpty().isEqualTo(findAll("// prints (.*)", code));
        }
    }

    private static List<String> findAll(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}

package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;
import winnow.tools.load.Loader;

/** A table that a load makes keeps all of its file, or is not made. */
class MadeTablesTest {
  @TempDir static Path folder;
  private static EmbeddedNode node;

  @BeforeAll
  static void start() throws IOException {
    node = EmbeddedNode.start(folder);
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  private static String load(String table, String map, IntFunction<String> row) throws IOException {
    Path file =
        Files.write(
            folder.resolve(table),
            IntStream.rangeClosed(1, 10_500)
                .mapToObj(id -> row.apply(id).replace('\'', '"'))
                .toList());
    return Commands.run(node.endpoints(), "load", table, file, "--key=id", "--map", map);
  }

  private static IntFunction<String> withFeeFrom(int first) {
    return id -> "{'after':{'id':" + id + (id < first ? "" : ",'fee':" + id % 89) + "}}";
  }

  @Test
  void aFieldThatComesLateGetsAColumnOrIsRefused() throws IOException {
    assertThat(load("early", "*=after", withFeeFrom(9000)))
        .contains("fee bigint")
        .endsWith("exit 0");
    assertThat(load("late", "*=after", withFeeFrom(10_200)))
        .contains("line 10200", "after.fee", Loader.NONE_STORED);
  }

  @Test
  void aColumnOfBytesDoesNotVouchForTheTypesOfOthers() throws IOException {
    IntFunction<String> row =
        id ->
            "{'schema':{'type':'struct','fields':[{'field':'hash','type':'bytes'}]},'payload':{'hash':'AP8Q','id':%d,'account':'%s'}}"
                .formatted(id, id == 10_200 ? "007" : "7");
    assertThat(load("accounts", "*=payload", row))
        .contains("line 10200", "007", Loader.NONE_STORED);
  }
}

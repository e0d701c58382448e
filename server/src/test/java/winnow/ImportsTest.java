package winnow;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.ArchRuleDefinition;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ImportsTest {
  /** A package may use only those before it. */
  private static final List<String> PACKAGES =
      List.of(
          "row",
          "wire",
          "host",
          "value",
          "net",
          "ledger",
          "raft",
          "order",
          "segment",
          "store",
          "ingest",
          "freeze",
          "repair",
          "index",
          "judge",
          "plan",
          "exec",
          "sql",
          "read",
          "exchange",
          "query",
          "copy",
          "session",
          "pgwire",
          "http",
          "kafka",
          "node",
          "files",
          "cli");

  private static final JavaClasses SERVER =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("winnow");

  @Test
  void importsGoOneWay() {
    assertThat(SERVER).allMatch(type -> rank(type) >= 0, "in a listed package");
    assertThat(
            SERVER.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> rank(use.getTargetClass()) > rank(use.getOriginClass())))
        .isEmpty();
  }

  @Test
  void protocolLogicTakesItsMachineFromTheHost() {
    ArchRuleDefinition.noClasses()
        .that()
        .resideInAnyPackage(
            "winnow.ledger..",
            "winnow.order..",
            "winnow.store..",
            "winnow.ingest..",
            "winnow.freeze..",
            "winnow.repair..",
            "winnow.index..",
            "winnow.judge..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.net..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(SERVER);
  }

  private static int rank(JavaClass type) {
    String[] names = type.getPackageName().split("\\.");
    return names[0].equals("winnow") ? PACKAGES.indexOf(names[1]) : -1;
  }
}

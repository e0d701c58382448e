package winnow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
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
          "base.row",
          "base.wire",
          "base.host",
          "base.value",
          "base.net",
          "cluster.ledger",
          "cluster.overlay",
          "cluster.time",
          "cluster.raft",
          "cluster.lag",
          "verdict.round",
          "rows.segment",
          "rows.store",
          "rows.ingest",
          "rows.freeze",
          "rows.repair",
          "verdict.index",
          "verdict.shard",
          "query.plan",
          "query.schedule",
          "query.exec",
          "query.sql",
          "query.read",
          "query.exchange",
          "query.engine",
          "door.copy",
          "door.doubt",
          "door.message",
          "door.session",
          "door.pgwire",
          "door.http",
          "door.kafka",
          "node",
          "tools.files",
          "tools.cli");

  private static final JavaClasses SERVER =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("winnow");

  @Test
  void importsGoOneWay() {
    assertThat(SERVER)
        .filteredOn(type -> !type.getSimpleName().equals("package-info"))
        .allMatch(type -> rank(type) >= 0, "in a listed package");
    assertThat(
            SERVER.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> rank(use.getTargetClass()) > rank(use.getOriginClass())))
        .isEmpty();
  }

  @Test
  void aClassNameIsUsedOnce() {
    assertThat(
            SERVER.stream()
                .filter(JavaClass::isTopLevelClass)
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .doesNotHaveDuplicates();
  }

  @Test
  void protocolLogicTakesItsMachineFromTheHost() {
    ArchRuleDefinition.noClasses()
        .that()
        .resideInAnyPackage(
            "winnow.cluster.ledger..",
            "winnow.cluster.overlay..",
            "winnow.cluster.time..",
            "winnow.cluster.lag..",
            "winnow.verdict.round..",
            "winnow.rows.store..",
            "winnow.rows.ingest..",
            "winnow.rows.freeze..",
            "winnow.rows.repair..",
            "winnow.verdict.index..",
            "winnow.verdict.shard..")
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

  /** In JDK 25.0.3 a timed one can block a virtual thread for good (JDK-8373120). */
  @Test
  void nothingWaitsOnAMonitor() {
    assertThat(SERVER.stream().flatMap(type -> type.getMethodCallsFromSelf().stream()))
        .noneMatch(call -> List.of("wait", "timedWait").contains(call.getName()));
  }

  private static int rank(JavaClass type) {
    String name = type.getPackageName() + ".";
    return Iterables.indexOf(PACKAGES, listed -> name.startsWith("winnow." + listed + "."));
  }
}

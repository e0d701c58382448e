package winnow.lab.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/** The files of a cluster's nodes, which may be running. */
record NodeFiles(Path dir, int nodes) {
  List<Path> in(String name) throws IOException {
    List<Path> found = new ArrayList<>();
    for (int node = 0; node < nodes; node++) {
      Path folder = dir.resolve("node-" + node).resolve(name);
      if (Files.exists(folder)) {
        try (Stream<Path> all = Files.walk(folder)) {
          found.addAll(all.filter(Files::isRegularFile).toList());
        } catch (UncheckedIOException failure) {
          throw failure.getCause();
        }
      }
    }
    return found;
  }

  /** Also in base 64, at each of its three alignments. */
  List<Path> ofLedgerWith(String secret) throws IOException {
    List<String> forms = new ArrayList<>(List.of(secret));
    for (int skip = 0; skip < 3; skip++) {
      forms.add(
          Base64.getEncoder().encodeToString(secret.substring(skip, skip + 9).getBytes(UTF_8)));
    }
    try {
      List<Path> found = new ArrayList<>();
      List<Path> all = in("ledger");
      assertThat(all).isNotEmpty();
      for (Path file : all) {
        if (forms.stream().anyMatch(Files.readString(file, ISO_8859_1)::contains)) {
          found.add(file);
        }
      }
      return found;
    } catch (NoSuchFileException _) {
      return ofLedgerWith(secret);
    }
  }
}

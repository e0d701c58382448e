package winnow.lab.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.LiveFiles;

/** The files of a cluster's nodes, which may be running. */
record NodeFiles(Path dir, int nodes) {
  List<Path> in(String name) {
    return folders(name).stream().flatMap(folder -> Folders.files(folder).stream()).toList();
  }

  private List<Path> folders(String name) {
    return IntStream.range(0, nodes).mapToObj(node -> dir.resolve("node-" + node, name)).toList();
  }

  /** Also in base 64, at each of its three alignments. */
  List<Path> ofLedgerWith(String secret) throws IOException {
    List<String> forms = new ArrayList<>(List.of(secret));
    for (int skip = 0; skip < 3; skip++) {
      forms.add(
          Base64.getEncoder().encodeToString(secret.substring(skip, skip + 9).getBytes(UTF_8)));
    }
    List<Path> found = new ArrayList<>();
    for (Path folder : folders("ledger")) {
      found.addAll(LiveFiles.containing(folder, forms.toArray(String[]::new)));
    }
    return found;
  }
}

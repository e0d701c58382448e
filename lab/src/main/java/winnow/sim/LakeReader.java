package winnow.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import winnow.base.row.WinnowException;
import winnow.door.lake.BucketFiles;

/** Reads an Iceberg table of {@link Clients}' rows from a store, as any reader of it would. */
final class LakeReader {
  static final String HINT = "metadata/version-hint.text";

  private final SimStore store;
  private final String url;
  private final BucketFiles files;
  private final Map<String, List<Long>> serialsByManifest = new HashMap<>();

  LakeReader(SimStore store, String url) {
    this.store = store;
    this.url = url;
    files = new BucketFiles(store.atRest(), url);
  }

  /** Each file of metadata that has ever been published. */
  List<TableMetadata> versions() {
    return store.names("metadata/v").stream()
        .filter(name -> name.endsWith(".json"))
        .map(this::metadata)
        .toList();
  }

  /** The one that the hint names. */
  Optional<TableMetadata> hinted() {
    return WinnowException.await(store.atRest().read(HINT))
        .map(hint -> metadata("metadata/v" + new String(hint, UTF_8) + ".metadata.json"));
  }

  /** Those of its current snapshot, in order. */
  List<Long> serials(TableMetadata table) {
    if (table.currentSnapshot() == null) {
      return List.of();
    }
    return table.currentSnapshot().allManifests(files).stream()
        .flatMap(
            manifest ->
                serialsByManifest
                    .computeIfAbsent(manifest.path(), _ -> serials(manifest, table))
                    .stream())
        .sorted()
        .toList();
  }

  private List<Long> serials(ManifestFile manifest, TableMetadata table) {
    List<Long> serials = new ArrayList<>();
    try (var entries = ManifestFiles.read(manifest, files, table.specsById())) {
      for (DataFile entry : entries) {
        byte[] bytes = read(entry.location().substring(url.length() + 1));
        try (var file = ParquetFileReader.open(InputFile.of(ByteBuffer.wrap(bytes)));
            RowReader rows = file.rowReader()) {
          while (rows.hasNext()) {
            rows.next();
            serials.add(rows.getLong("serial"));
          }
        }
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
    return serials;
  }

  private TableMetadata metadata(String name) {
    return TableMetadataParser.fromJson(url + "/" + name, new String(read(name), UTF_8));
  }

  private byte[] read(String name) {
    return WinnowException.await(store.atRest().read(name)).orElseThrow();
  }
}

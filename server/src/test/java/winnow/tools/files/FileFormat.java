package winnow.tools.files;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import winnow.door.message.ProtoFiles;

/** Writes the same rows of text in each format, with that format's own library. */
enum FileFormat {
  TSV,
  JSON_LINES,
  JSON_ARRAY,
  AVRO,
  PROTOBUF,
  PARQUET;

  /** Returns the options that the file needs. */
  String write(Path file, List<String> names, List<List<String>> rows) throws IOException {
    Files.deleteIfExists(file);
    List<String> objects =
        rows.stream()
            .map(
                row ->
                    "{"
                        + each(
                            names, ",", at -> "\"%s\":\"%s\"".formatted(names.get(at), row.get(at)))
                        + "}")
            .toList();
    switch (this) {
      case TSV ->
          Files.writeString(
              file,
              String.join("\t", names)
                  + rows.stream().map(row -> "\n" + String.join("\t", row)).collect(joining()));
      case JSON_LINES -> Files.write(file, objects);
      case JSON_ARRAY -> Files.writeString(file, objects.toString());
      case AVRO -> avro(file, names, rows);
      case PARQUET -> parquet(file, names, rows);
      case PROTOBUF -> {
        return " --schema " + protobuf(file, names, rows);
      }
    }
    return "";
  }

  private static String each(List<String> names, String between, IntFunction<String> part) {
    return IntStream.range(0, names.size()).mapToObj(part).collect(joining(between));
  }

  private static void avro(Path file, List<String> names, List<List<String>> rows)
      throws IOException {
    SchemaBuilder.FieldAssembler<Schema> fields = SchemaBuilder.record("T").fields();
    names.forEach(fields::requiredString);
    Schema schema = fields.endRecord();
    try (DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
      out.create(schema, file.toFile());
      for (List<String> row : rows) {
        GenericData.Record record = new GenericData.Record(schema);
        IntStream.range(0, row.size()).forEach(at -> record.put(at, row.get(at)));
        out.append(record);
      }
    }
  }

  private static void parquet(Path file, List<String> names, List<List<String>> rows)
      throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m {"
                + each(names, "", at -> "required binary " + names.get(at) + " (STRING);")
                + "}");
    try (ParquetWriter<Group> out =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      for (List<String> row : rows) {
        Group group = new SimpleGroup(schema);
        IntStream.range(0, row.size()).forEach(at -> group.add(at, row.get(at)));
        out.write(group);
      }
    }
  }

  private static Path protobuf(Path file, List<String> names, List<List<String>> rows)
      throws IOException {
    String schema =
        "message T {"
            + each(names, "", at -> "optional string %s = %d;".formatted(names.get(at), at + 1))
            + "}";
    Descriptor type = ProtoFiles.message(schema, "");
    try (OutputStream out = Files.newOutputStream(file)) {
      for (List<String> row : rows) {
        DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
        type.getFields().forEach(field -> message.setField(field, row.get(field.getIndex())));
        message.build().writeDelimitedTo(out);
      }
    }
    return Files.writeString(Path.of(file + ".proto"), schema);
  }
}

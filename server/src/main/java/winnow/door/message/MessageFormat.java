package winnow.door.message;

import com.google.protobuf.Descriptors.Descriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.avro.Schema;
import winnow.base.row.Table;
import winnow.door.copy.CopyOptions;

/** How a subscription's or a sink's options say that its messages are written. */
public record MessageFormat(Map<String, String> options) {
  /** Its options, and the form of each one's value. */
  public static final Map<String, String> OPTIONS =
      Map.of(
          "format", "json|csv|avro|protobuf|fix",
          "schema", "(?s).{1," + SchemaRegistry.MAX_SCHEMA_CHARACTERS + "}",
          "message", "[\\w.]{1,1000}",
          "registry", ".{1,1000}",
          "registry_username", ".{1,1000}",
          "registry_password", ".{1,1000}",
          "registry_ca_certificate", "(?s).{1,100000}");

  public static final Set<String> CSV_OPTIONS = Set.of("delimiter", "null", "quote", "quoting");

  public String name() {
    return options.getOrDefault("format", "json");
  }

  public boolean isCsv() {
    return name().equals("csv");
  }

  private boolean has(String option) {
    return options.containsKey(option);
  }

  private String option(String option) {
    return options.getOrDefault(option, "");
  }

  /** Throws unless the options go together, and with the mapping. It asks no registry. */
  public void check(Mapping mapping, Table table, List<String> csvColumns) {
    boolean typed = name().matches("avro|protobuf");
    Mapping.require(
        !typed || has("schema") != has("registry"),
        "format " + name() + " needs either schema or registry");
    Mapping.require(typed || !has("schema"), "schema is for the formats avro and protobuf");
    Mapping.require(
        typed || name().equals("json") || !has("registry"),
        "registry is for the formats avro, protobuf and json");
    Mapping.require(
        !has("message") || (name().equals("protobuf") && has("schema")),
        "message goes with a Protobuf schema");
    checkRegistryLogin();
    csvOptions();
    decoder(FieldNode.root(mapping, table), csvColumns);
  }

  public void checkRegistryLogin() {
    Mapping.require(
        has("registry_username") == has("registry_password"),
        "registry_username and registry_password go together");
    Mapping.require(
        has("registry") || !(has("registry_username") || has("registry_ca_certificate")),
        "the option registry is missing");
  }

  public SchemaRegistry registry() {
    return new SchemaRegistry(
        option("registry"),
        option("registry_username"),
        option("registry_password"),
        option("registry_ca_certificate"));
  }

  /** For one thread. {@code csvColumns} name the values of a CSV line. */
  public MessageDecoder decoder(FieldNode root, List<String> csvColumns) {
    if (has("registry")) {
      return new RegisteredSchemas(registry(), name(), root);
    }
    return switch (name()) {
      case "csv" -> new CsvFields(csvOptions(), csvColumns, root);
      case "fix" -> new FixFields(root);
      case "avro" -> {
        Schema schema = AvroFields.parse(List.of(option("schema")));
        requireFields(root.mapping, path -> AvroFields.has(schema, path));
        yield new AvroFields(schema, root);
      }
      case "protobuf" -> {
        Descriptor type = ProtoFiles.message(option("schema"), option("message"));
        requireFields(root.mapping, path -> ProtobufFields.has(type, path));
        yield new ProtobufFields(type, root);
      }
      default -> JsonFields.decoder(root);
    };
  }

  private static void requireFields(Mapping mapping, Predicate<List<String>> exists) {
    for (FieldPath field : mapping.fields()) {
      Mapping.require(
          field.outside() || exists.test(field.names()), "the schema has no field " + field);
    }
  }

  public CopyOptions csvOptions() {
    Map<String, List<String>> given =
        new HashMap<>(Map.of("format", List.of("csv"), "quoting", List.of("auto")));
    CSV_OPTIONS.stream()
        .filter(this::has)
        .forEach(option -> given.put(option, List.of(option(option))));
    return CopyOptions.of(given);
  }

  /** Without the options, which may hold a password. */
  @Override
  public String toString() {
    return name();
  }
}

package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.door.copy.Target;
import winnow.door.message.FieldReader;
import winnow.door.message.FieldValues;
import winnow.door.message.MessageFields;
import winnow.door.message.ProtoFiles;
import winnow.door.message.ProtobufFields;
import winnow.tools.client.Problems;

/** A file of Protobuf messages, each behind its length, as {@code writeDelimitedTo} writes them. */
final class ProtobufFile implements FieldReader {
  private static final int BUFFER_BYTES = 1 << 16;

  private final CodedInputStream in;
  private final ProtobufFields fields;
  private long row;

  private ProtobufFile(InputStream bytes, ProtobufFields fields) {
    this.in = CodedInputStream.newInstance(bytes, BUFFER_BYTES);
    this.fields = fields;
  }

  static Records records(TextFile file, FileOptions reading, @Nullable Table table)
      throws IOException {
    Path schema = Objects.requireNonNull(reading.schema);
    byte[] bytes = Files.readAllBytes(schema);
    String text =
        schema.toString().matches("(?is).*\\.proto")
            ? new String(bytes, UTF_8)
            : Base64.getEncoder().encodeToString(bytes);
    Descriptor type = ProtoFiles.message(text, reading.message);
    return file.fields(
        root -> new ProtobufFile(file.text(), new ProtobufFields(type, root)),
        reading.footerLines(),
        reading,
        table);
  }

  @Override
  public boolean next(FieldValues into) throws IOException {
    if (in.isAtEnd()) {
      return false;
    }
    row++;
    in.resetSizeCounter();
    int length = in.readRawVarint32();
    if (length == 0) {
      into.markAsDamaged(
          Problems.of(
              MessageFields.NO_ROW, "Each message must follow its length, written as a varint."));
      return true;
    }
    if (length > Target.MAX_ROW_BYTES) {
      throw Target.tooLarge("message", Target.MAX_ROW_BYTES);
    }
    byte[] message = in.readRawBytes(length);
    try {
      fields.open(message, 0).next(into);
    } catch (WinnowException misfit) {
      // It may be the footer, which can be of another type.
      into.markAsDamaged(misfit);
    }
    return true;
  }

  @Override
  public long line() {
    return row;
  }
}

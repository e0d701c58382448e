package winnow.door.lake;

import com.google.common.io.ByteSource;
import java.io.ByteArrayOutputStream;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.WinnowException;

/** Iceberg's view of the objects under a table's URL. Each is read or written whole. */
@SuppressWarnings("serial") // Only engines that send it to their workers serialize it.
public record BucketFiles(ObjectStore bucket, String url) implements FileIO {
  @Override
  public InputFile newInputFile(String location) {
    byte[] bytes =
        WinnowException.await(bucket.read(name(location)))
            .orElseThrow(() -> new NotFoundException("%s is missing", location));
    return new InMemoryInputFile(location, bytes);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new NewFile(this, location);
  }

  /** Iceberg would delete only what a failed commit has left, which no reader meets. */
  @Override
  public void deleteFile(String location) {}

  void put(String location, ByteSource content) {
    WinnowException.await(bucket.put(name(location), content));
  }

  private String name(String location) {
    if (!location.startsWith(url + "/")) {
      throw new NotFoundException("%s lies outside %s", location, url);
    }
    return location.substring(url.length() + 1);
  }

  /** Its name is random, so nothing else has it. */
  private record NewFile(BucketFiles files, String location) implements OutputFile {
    @Override
    public PositionOutputStream create() {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      return new PositionOutputStream() {
        private boolean isStored;

        @Override
        public long getPos() {
          return bytes.size();
        }

        @Override
        public void write(int oneByte) {
          bytes.write(oneByte);
        }

        @Override
        public void write(byte[] some, int from, int length) {
          bytes.write(some, from, length);
        }

        @Override
        public void close() {
          if (!isStored) {
            files.put(location, ByteSource.wrap(bytes.toByteArray()));
            isStored = true;
          }
        }
      };
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return create();
    }

    @Override
    public InputFile toInputFile() {
      return files.newInputFile(location);
    }
  }
}

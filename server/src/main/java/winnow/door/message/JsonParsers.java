package winnow.door.message;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.json.ByteSourceJsonBootstrapper;
import com.fasterxml.jackson.core.json.ReaderBasedJsonParser;
import com.fasterxml.jackson.core.sym.CharsToNameCanonicalizer;
import com.fasterxml.jackson.core.util.BufferRecycler;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;

/**
 * Makes parsers that keep nothing of earlier rows. The library's usual ones remember the names that
 * they have met, and their last text until they read another.
 */
@SuppressWarnings("serial")
final class JsonParsers extends JsonFactory {
  private static final int KEPT_CHARS = 4 << 10;

  JsonParsers() {
    super(
        new JsonFactoryBuilder()
            .disable(Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(
                StreamReadConstraints.builder().maxNestingDepth(FieldValues.MAX_DEPTH).build()));
  }

  /** Drops what a parser of a stream holds of a long text, which must not be asked for again. */
  static void letGo(JsonParser parser) {
    if (parser instanceof Forgetful forgetful) {
      forgetful.letGo();
    }
  }

  @Override
  protected JsonParser _createParser(InputStream text, IOContext context) throws IOException {
    ByteSourceJsonBootstrapper start = new ByteSourceJsonBootstrapper(context, text);
    // It passes over a byte order mark.
    start.detectEncoding();
    return new Forgetful(
        context, _parserFeatures, start.constructReader(), _rootCharSymbols.makeChild());
  }

  private static final class Forgetful extends ReaderBasedJsonParser {
    Forgetful(IOContext context, int features, Reader text, CharsToNameCanonicalizer names) {
      super(context, features, text, null, names);
    }

    void letGo() {
      char[] lastPart = _textBuffer.getBufferWithoutReset();
      if (lastPart != null && lastPart.length > KEPT_CHARS) {
        _textBuffer.resetWithEmpty();
        _textBuffer.releaseBuffers();
        // Or the thread would keep it for its next parser.
        _ioContext.bufferRecycler().allocCharBuffer(BufferRecycler.CHAR_TEXT_BUFFER);
      }
    }
  }
}

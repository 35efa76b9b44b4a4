package dev.hindsight.gateway.http;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** The ways to compress a response, each at its quickest level. See journal/compression.md. */
@SuppressWarnings("ImmutableEnumChecker") // A constant AsciiString is immutable.
enum ContentCoding {
  ZSTD(HttpHeaderValues.ZSTD, 1 << 20) {
    @Override
    OutputStream open(OutputStream into) throws IOException {
      return new ZstdOutputStreamNoFinalizer(into, ZSTD_LEVEL).setWindowLog(ZSTD_WINDOW_BITS);
    }

    @Override
    byte[] compress(byte[] bytes, int length) {
      byte[] room = new byte[Math.toIntExact(Zstd.compressBound(length))];
      return Arrays.copyOf(
          room, ZSTD_CONTEXT.get().compressByteArray(room, 0, room.length, bytes, 0, length));
    }
  },

  GZIP(HttpHeaderValues.GZIP, 288 << 10) {
    @Override
    OutputStream open(OutputStream into) throws IOException {
      return new GZIPOutputStream(into, GZIP_BUFFER_BYTES, true) {
        {
          def.setLevel(Deflater.BEST_SPEED);
        }
      };
    }

    @Override
    byte[] compress(byte[] bytes, int length) {
      return new Compressor(this).compress(bytes, length, true);
    }
  };

  /** Its native library cannot be loaded from a temporary folder that is mounted noexec. */
  private static final boolean HAS_ZSTD = io.netty.handler.codec.compression.Zstd.isAvailable();

  private static final int ZSTD_LEVEL = 1;
  private static final int ZSTD_WINDOW_BITS = 17;
  private static final int GZIP_BUFFER_BYTES = 8 << 10;

  /** Setting one up costs more than compressing a usual answer, so each loop keeps one. */
  private static final FastThreadLocal<ZstdCompressCtx> ZSTD_CONTEXT =
      new FastThreadLocal<>() {
        @Override
        protected ZstdCompressCtx initialValue() {
          return new ZstdCompressCtx().setLevel(ZSTD_LEVEL).setWindowLog(ZSTD_WINDOW_BITS);
        }

        @Override
        protected void onRemoval(ZstdCompressCtx context) {
          context.close();
        }
      };

  final AsciiString token;

  /** What a stream holds while it is open, mostly outside the heap. */
  final int streamBytes;

  ContentCoding(AsciiString token, int streamBytes) {
    this.token = token;
    this.streamBytes = streamBytes;
  }

  /**
   * The one that an {@code Accept-Encoding} likes best, or null for none. A wildcard stands only
   * for gzip, since many clients that send one cannot read zstd.
   */
  static @Nullable ContentCoding chosenBy(String accepted) {
    Preferences wishes = new Preferences(accepted);
    double gzip = wishes.score("gzip");
    double zstd = wishes.names("zstd") && HAS_ZSTD ? wishes.score("zstd") : 0;
    double best = Math.max(gzip, zstd);
    if (best == 0 || (wishes.names("identity") && wishes.score("identity") > best)) {
      return null;
    }
    return zstd == best ? ZSTD : GZIP;
  }

  /** A stream that writes one frame, since some clients stop reading after the first. */
  abstract OutputStream open(OutputStream into) throws IOException;

  /** Compresses a whole body. */
  abstract byte[] compress(byte[] bytes, int length);
}

package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import org.apache.commons.io.function.IOSupplier;

/** Files as one {@code multipart/form-data} body, streamed as they are on disk. */
public final class Upload {
  static final Path STANDARD_INPUT = Path.of("-");

  /** A file's name tells its syntax. */
  public record Part(String name, IOSupplier<InputStream> content) {
    public static Part of(Path file) {
      return file.equals(STANDARD_INPUT)
          ? new Part("standard input", () -> System.in)
          : new Part(file.toString(), () -> Files.newInputStream(file));
    }
  }

  private final String boundary = "hindsight-" + UUID.randomUUID();
  private final List<Part> files;
  private final java.util.function.LongConsumer progress;

  public Upload(List<Part> files, java.util.function.LongConsumer progress) {
    this.files = files;
    this.progress = progress;
  }

  /** If a file cannot be read to its end, the request breaks off and so nothing is loaded. */
  public HttpRequest.Builder into(HttpRequest.Builder request) {
    return request
        .header("Content-Type", "multipart/form-data; boundary=" + boundary)
        .POST(HttpRequest.BodyPublishers.ofInputStream(this::open));
  }

  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing newer.
  private InputStream open() {
    Iterator<Part> left = files.iterator();
    InputStream parts =
        new SequenceInputStream(
            new java.util.Enumeration<InputStream>() {
              @Override
              public boolean hasMoreElements() {
                return left.hasNext();
              }

              @Override
              public InputStream nextElement() {
                return part(left.next());
              }
            });
    return new SequenceInputStream(parts, text("--" + boundary + "--\r\n"));
  }

  private InputStream part(Part file) {
    String name = file.name().replaceAll("[\\p{Cc}\"\\\\]", "_");
    String head =
        "--%s\r\nContent-Disposition: form-data; name=\"file\"; filename=\"%s\"\r\n\r\n"
            .formatted(boundary, name);
    try {
      InputStream content = counted(file.content().get());
      return new SequenceInputStream(
          Collections.enumeration(List.of(text(head), content, text("\r\n"))));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private InputStream counted(InputStream content) {
    return new FilterInputStream(content) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        progress.accept(Math.max(count, 0));
        return count;
      }
    };
  }

  private static InputStream text(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}

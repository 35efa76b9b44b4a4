package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UnsupportedEncodingException;
import java.net.URI;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.tukaani.xz.MemoryLimitException;

/**
 * Reads RDF documents, plain or compressed.
 *
 * @param threads runs the extra readers of a long line-based document; they block
 * @param contexts opens a JSON-LD context that a document refers to, or refuses to
 * @param emptyFiles hears the name of each file that has no statement, and may refuse it
 * @param patches gives what takes the rows of a patch, or refuses it
 */
public record RdfReader(
    Executor threads,
    Function<URI, InputStream> contexts,
    OmissionSink omissions,
    Consumer<String> emptyFiles,
    Function<Document, Patch> patches) {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int SIGNATURE_BYTES = 6;

  /** Begins the file in which macOS keeps the attributes of another. */
  private static final byte[] APPLE_DOUBLE = {0, 5, 0x16, 7};

  private static final int SNIFFED_BYTES = 1024;

  /** A declaration, a comment or a tag. In Turtle, an angle bracket opens an IRI. */
  private static final Pattern XML_START =
      Pattern.compile("<(?:[?!]|[^\\s<>]++(?:\\s|$)|[\\w.-]++>)");

  /** One that takes empty files, and no patch. */
  public RdfReader(Executor threads, Function<URI, InputStream> contexts, OmissionSink omissions) {
    this(
        threads,
        contexts,
        omissions,
        _ -> {},
        patch -> {
          throw patch.failure(
              ErrorCode.UNSUPPORTED_MEDIA_TYPE, 0, 0, "it is a patch; send it to /load");
        });
  }

  public RdfReader onEmptyFile(Consumer<String> listener) {
    return new RdfReader(threads, contexts, omissions, listener, patches);
  }

  public RdfReader withContexts(Function<URI, InputStream> opener) {
    return new RdfReader(threads, opener, omissions, emptyFiles, patches);
  }

  public RdfReader onPatch(Function<Document, Patch> taker) {
    return new RdfReader(threads, contexts, omissions, emptyFiles, taker);
  }

  /**
   * Reads a document to its end. Each sink is used by one thread at a time, and some may get
   * nothing. After a failure, whatever the sinks got must be thrown away.
   *
   * @throws HindsightException naming the document and, for bad syntax, the line
   */
  public void read(InputStream stream, Document document, List<? extends QuadSink> sinks) {
    try {
      InputStream buffered = new BufferedInputStream(stream, BUFFER_BYTES);
      byte[] start = peek(buffered, SIGNATURE_BYTES);
      if (start.length == 0 && (document.delivery().packed() || Syntax.isPacked(document.name()))) {
        throw new EOFException("it is empty");
      }
      if (isArchive(start)) {
        readArchive(buffered, document.delivered(Delivery.PLAIN), sinks);
      } else {
        readFile(buffered, document, sinks);
      }
    } catch (MemoryLimitException _) {
      throw document.failure(
          ErrorCode.MEMORY_LIMIT,
          0,
          0,
          "unpacking it takes over 256 MiB; pack it at a lower level");
    } catch (RareZipEntry.Unreadable sound) {
      throw document.failure(ErrorCode.BAD_DATA, 0, 0, sound.getMessage() + "; unpack it first");
    } catch (UnsupportedEncodingException unknown) {
      throw document.failure(
          ErrorCode.BAD_DATA, 1, 0, "the encoding " + unknown.getMessage() + " is not known");
    } catch (IOException failure) {
      throw unreadable(document, failure);
    }
  }

  private void readFile(InputStream buffered, Document given, List<? extends QuadSink> sinks)
      throws IOException {
    InputStream packed = CloseShieldInputStream.wrap(buffered);
    try (MemoryAccount.Holding window = MemoryAccount.PROCESS.open();
        InputStream unpacked = Compression.undone(packed, window)) {
      DeclaredCharset declared = new DeclaredCharset(unpacked, given.delivery().charset());
      InputStream plain = new BufferedInputStream(declared, BUFFER_BYTES);
      ForeignFormat foreign = ForeignFormat.ofStart(peek(plain, ForeignFormat.START_BYTES));
      if (foreign != null) {
        throw given.failure(ErrorCode.BAD_DATA, 0, 0, foreign.problem());
      }
      Document document =
          given.syntax() == Syntax.RDF_XML && isTurtle(plain)
              ? given.as(given.name(), Syntax.TURTLE)
              : given;
      List<WatchedSink> watched = sinks.stream().map(WatchedSink::new).toList();
      String problem = declared.problem(readText(plain, document, watched));
      // Compression marks no end either, since any member may be the last.
      if (!document.delivery().framed()
          && document.syntax() != Syntax.RDF_XML
          && document.syntax() != Syntax.JSON_LD) {
        throw document.failure(
            ErrorCode.SERVICE_FAILED,
            0,
            0,
            "its server sends neither a length nor chunks, so a part would pass for the whole;"
                + " download the file and load that");
      }
      if (problem != null) {
        throw document.failure(ErrorCode.UNSUPPORTED_MEDIA_TYPE, 0, 0, problem);
      }
      if (document.syntax() != Syntax.PATCH && WatchedSink.gotNothing(watched)) {
        emptyFiles.accept(document.name());
      }
    }
  }

  /** Returns the encoding in which it read the text. */
  private Charset readText(InputStream text, Document document, List<WatchedSink> sinks)
      throws IOException {
    if (document.syntax() == Syntax.PATCH) {
      new LineReader(text, document).read(patches.apply(document));
      return UTF_8;
    }
    if (document.syntax() == Syntax.N_TRIPLES || document.syntax() == Syntax.N_QUADS) {
      new LineReader(text, document).read(sinks, threads);
      return UTF_8;
    }
    EncodedText encoded =
        document.syntax() == Syntax.RDF_XML ? EncodedText.xml(text) : EncodedText.utf8(text);
    new WholeReader(document, sinks.getFirst(), contexts, omissions).read(encoded);
    return encoded.encoding();
  }

  /** Ontologies are published as {@code .owl} in either syntax. */
  private static boolean isTurtle(InputStream text) throws IOException {
    String start =
        new String(peek(text, SNIFFED_BYTES), UTF_8).replace("\uFEFF", "").stripLeading();
    // XML may be in UTF-16, and an empty file is in no syntax.
    return start.matches("(?s)[@#<BPbp][^\\x00]*") && !XML_START.matcher(start).lookingAt();
  }

  /** Reads each file whose name gives a syntax. */
  private void readArchive(InputStream archive, Document document, List<? extends QuadSink> sinks)
      throws IOException {
    boolean found = false;
    int patchFiles = 0;
    try (WholeZip zip = new WholeZip(CloseShieldInputStream.wrap(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        InputStream file = new BufferedInputStream(zip);
        byte[] start = peek(file, SIGNATURE_BYTES);
        if ((entry.isDirectory() && start.length == 0) || isOfFileManager(entry.getName(), start)) {
          continue;
        }
        String name = document.name() + "/" + entry.getName();
        Syntax syntax = Syntax.ofFile(entry.getName());
        if (syntax == null) {
          if (UnreadFile.mayHoldStatements(entry.getName(), file)) {
            omissions.dataFile(name);
          } else {
            omissions.file(name);
          }
        } else if (isArchive(start)) {
          throw document.failure(
              ErrorCode.BAD_DATA, 0, 0, entry.getName() + " is itself an archive; unpack it first");
        } else {
          found = true;
          read(file, document.as(name, syntax), sinks);
          if (syntax == Syntax.PATCH) {
            patchFiles++;
            patches.apply(document).requireWholeFile(name);
          }
        }
      }
    }
    if (patchFiles > 0 && !patches.apply(document).endArchive(patchFiles)) {
      throw document.failure(ErrorCode.BAD_DATA, 0, 0, NameOrder.UNCLEAR);
    }
    if (!found) {
      throw document.failure(
          ErrorCode.BAD_DATA, 0, 0, "the archive holds no RDF file, such as NAME.nt or NAME.ttl");
    }
  }

  private static boolean isArchive(byte[] start) {
    return ZipArchiveInputStream.matches(start, start.length);
  }

  private static boolean isOfFileManager(String name, byte[] start) {
    return Syntax.isOfFileManager(name)
        || Arrays.equals(APPLE_DOUBLE, Arrays.copyOf(start, APPLE_DOUBLE.length));
  }

  static byte[] peek(InputStream stream, int bytes) throws IOException {
    stream.mark(bytes);
    byte[] start = stream.readNBytes(bytes);
    stream.reset();
    return start;
  }

  static HindsightException unreadable(Document document, IOException cause) {
    String detail = cause.getMessage() == null ? "" : " (" + cause.getMessage() + ")";
    return document.failure(ErrorCode.BAD_DATA, 0, 0, "the file is cut short or damaged" + detail);
  }
}

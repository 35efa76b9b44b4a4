package dev.hindsight.gateway.write;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.outbound.Fetcher;
import dev.hindsight.rdf.Document;
import dev.hindsight.rdf.ForeignFormat;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.rdf.RdfReader;
import dev.hindsight.rdf.Syntax;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An RDF file that another server gives, as both {@code LOAD} and a refresh read it.
 *
 * <p>Its base is its lasting address. Another that it redirects to may have a signature, a date or
 * a mirror's name, which would rename the file's resources at each reading.
 */
public record RemoteFile(Fetcher.Fetched<?> answer) {
  /** Quads come first, since a server would leave a dataset's graphs out of triples. */
  public static final String ACCEPT =
      "application/n-quads, application/n-triples, application/trig;q=0.9, text/turtle;q=0.8,"
          + " application/rdf+xml;q=0.7, application/ld+json;q=0.6, */*;q=0.1";

  /** Only its ending matters, which no encoding changes. */
  private static final Pattern FILE_NAME =
      Pattern.compile("(?i)\\bfilename\\*?\\s*=\\s*(?:\"([^\"]*)\"|([^;\\s]+))");

  /**
   * Reads the body to its end.
   *
   * @param name what messages call it
   */
  public void read(
      RdfReader reader, String name, InputStream body, List<? extends QuadSink> sinks) {
    reader
        .withContexts(context -> open(context, reader.contexts()))
        .read(
            body,
            new Document(name, syntax(), answer.home().toString(), null)
                .delivered(answer.delivery()),
            sinks);
  }

  /** A JSON-LD context that a relative reference names lies beside the file, wherever that is. */
  private InputStream open(URI context, Function<URI, InputStream> contexts) {
    URI relative = answer.home().resolve(".").relativize(context);
    URI beside = answer.address().resolve(relative);
    if (!beside.equals(context)) {
      try {
        return contexts.apply(beside);
      } catch (HindsightException _) {
        // The reference may have been absolute.
      }
    }
    return contexts.apply(context);
  }

  private Syntax syntax() {
    String type = answer.mediaType().equals("text/xml") ? "application/xml" : answer.mediaType();
    List<String> names = names();
    String name =
        Stream.concat(
                names.stream()
                    .filter(each -> Syntax.ofFile(each) != null || Syntax.isArchive(each)),
                names.stream().filter(each -> ForeignFormat.ofFile(each) != null))
            .findFirst()
            .orElse("");
    if (name.isEmpty()
        && !type.matches("text/plain|application/zip")
        && Syntax.named(type) == null) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED_MEDIA_TYPE,
          type.contains("html")
              ? "it is a web page; give the address of the file itself"
              : "neither its name nor its media type, '%.80s', gives an RDF syntax"
                  .formatted(type));
    }
    return UploadedFiles.syntaxOf(null, type, name);
  }

  /** The names that it goes by, in the order in which they count. */
  private List<String> names() {
    Matcher given = FILE_NAME.matcher(answer.header("Content-Disposition"));
    return Stream.of(
            Stream.of(answer.address().getPath()),
            given.results().map(found -> found.group(found.start(1) < 0 ? 2 : 1)),
            Stream.of(answer.asked().getPath()))
        .flatMap(Function.identity())
        .toList();
  }
}

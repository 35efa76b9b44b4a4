package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.commons.io.IOUtils.toInputStream;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a file gave: its statements, and the files and keys that were passed over. */
record Reading(List<List<Term>> quads, List<String> ignored) implements QuadSink, OmissionSink {
  static final String BASE = "http://e/dir/file";

  static Reading of(byte[] file, Document document) {
    return of(
        file,
        document,
        address -> {
          throw new HindsightException(ErrorCode.ADDRESS_NOT_ALLOWED, address.toString());
        });
  }

  static Reading of(byte[] file, Document document, Function<URI, String> contexts) {
    Reading reading = new Reading(new ArrayList<>(), new ArrayList<>());
    new RdfReader(Runnable::run, contexts.andThen(text -> toInputStream(text, UTF_8)), reading)
        .read(new ByteArrayInputStream(file), document, List.of(reading));
    return reading;
  }

  static Reading of(String text, Syntax syntax) {
    return of(text.getBytes(UTF_8), new Document("drugs", syntax, BASE, null));
  }

  @Override
  public void accept(Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
    quads.add(
        Stream.of(subject, predicate, object, graph)
            .filter(Objects::nonNull)
            .map(Slice::toTerm)
            .toList());
  }

  @Override
  public void file(String file) {
    ignored.add(file);
  }

  @Override
  public void key(String key) {
    ignored.add(key);
  }

  Term object() {
    return quads.getFirst().get(2);
  }
}

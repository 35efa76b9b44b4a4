package dev.hindsight.gateway.sources;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.outbound.Downloads;
import dev.hindsight.gateway.outbound.Fetcher;
import dev.hindsight.gateway.write.Omissions;
import dev.hindsight.gateway.write.UploadedFiles;
import dev.hindsight.operators.Deadline;
import dev.hindsight.rdf.Document;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.rdf.RdfReader;
import dev.hindsight.rdf.Syntax;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;

/** Reads all statements of a file on another server, or fails. */
record DumpReader(Backend backend, Downloads dump, Deadline deadline) {
  private static final String ACCEPT =
      "application/n-quads, application/n-triples, application/trig;q=0.9, text/turtle;q=0.8, */*;q=0.5";

  void read(List<? extends QuadSink> sinks) {
    dump.get(
        ACCEPT,
        (answer, body) -> {
          // Its graphs end at the limit of rows, with no sign. Only its files have such a date.
          if (SourceOrder.asksQuery(answer.address().toString())
              || (answer.header("Server").startsWith("Virtuoso")
                  && answer.header("Last-Modified").isEmpty())) {
            throw dump.failed(
                "it answers with the result of a query, which may be cut short with no sign; follow its endpoint instead");
          }
          try {
            parse(answer, body, sinks);
          } catch (HindsightException bad) {
            boolean ofTheFile =
                bad.code() == ErrorCode.BAD_DATA || bad.code() == ErrorCode.UNSUPPORTED_MEDIA_TYPE;
            throw ofTheFile ? dump.failed(bad.getMessage()) : bad;
          }
        });
  }

  private void parse(Fetcher.Fetched<?> answer, InputStream body, List<? extends QuadSink> sinks) {
    String path = answer.address().getPath();
    Syntax syntax = UploadedFiles.syntaxOf(null, answer.mediaType(), path);
    new RdfReader(
            backend.workers(),
            context ->
                new ByteArrayInputStream(
                    backend
                        .fetcher()
                        .fetch(context.toString(), Syntax.JSON_LD.mediaType(), deadline)
                        .body()),
            new Omissions())
        .onEmptyFile(
            name -> {
              throw dump.failed(name + " holds no statement, so the store is left as it is");
            })
        .read(
            body,
            new Document(path, syntax, answer.address().toString(), null)
                .delivered(answer.delivery()),
            sinks);
  }
}

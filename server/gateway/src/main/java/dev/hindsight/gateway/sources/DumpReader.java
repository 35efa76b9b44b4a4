package dev.hindsight.gateway.sources;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.outbound.CappedGraphs;
import dev.hindsight.gateway.outbound.Downloads;
import dev.hindsight.gateway.outbound.Fetcher;
import dev.hindsight.gateway.write.RemoteFile;
import dev.hindsight.operators.Deadline;
import dev.hindsight.rdf.OmissionSink;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.rdf.RdfReader;
import dev.hindsight.rdf.Syntax;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** Reads all statements of a file on another server, or fails. */
final class DumpReader implements OmissionSink {
  private static final int MOST_NAMED = 20;

  private final Backend backend;
  private final Downloads dump;
  private final Deadline deadline;
  private final Set<String> leftOut = new LinkedHashSet<>();

  DumpReader(Backend backend, Downloads dump, Deadline deadline) {
    this.backend = backend;
    this.dump = dump;
    this.deadline = deadline;
  }

  /** Gives the first few things that the file has beside its statements, such as a licence. */
  List<String> read(List<? extends QuadSink> sinks) {
    dump.get(
        RemoteFile.ACCEPT,
        (answer, stream) -> {
          if (CappedGraphs.asksQuery(answer.address().toString()) || CappedGraphs.isOne(answer)) {
            throw mayBeCut();
          }
          InputStream body = new BufferedInputStream(stream);
          if (!CappedGraphs.hasItsLayout(answer, startOf(body))) {
            parse(answer, body, sinks);
            return;
          }
          LongAdder triples = new LongAdder();
          parse(answer, body, sinks.stream().map(sink -> counting(sink, triples)).toList());
          if (CappedGraphs.isALikelyLimit(triples.sum())) {
            throw mayBeCut();
          }
        });
    return List.copyOf(leftOut);
  }

  private HindsightException mayBeCut() {
    return dump.failed(
        "it answers with the result of a query, which may be cut short with no sign; follow its endpoint instead");
  }

  private static QuadSink counting(QuadSink sink, LongAdder count) {
    return (subject, predicate, object, graph) -> {
      count.increment();
      sink.accept(subject, predicate, object, graph);
    };
  }

  private void parse(Fetcher.Fetched<?> answer, InputStream body, List<? extends QuadSink> sinks) {
    try {
      new RemoteFile(answer).read(reader(), answer.asked().getPath(), body, sinks);
    } catch (HindsightException bad) {
      boolean ofTheFile =
          bad.code() == ErrorCode.BAD_DATA || bad.code() == ErrorCode.UNSUPPORTED_MEDIA_TYPE;
      throw ofTheFile ? dump.failed("its file cannot be read").quoting(bad.getMessage()) : bad;
    }
  }

  private byte[] startOf(InputStream body) {
    try {
      body.mark(CappedGraphs.START_BYTES);
      byte[] start = body.readNBytes(CappedGraphs.START_BYTES);
      body.reset();
      return start;
    } catch (IOException _) {
      throw dump.failed("its file is cut short");
    }
  }

  private RdfReader reader() {
    return new RdfReader(backend.workers(), this::openContext, this)
        .onEmptyFile(
            name -> {
              throw dump.failed("a file holds no statement, so the store is left as it is")
                  .quoting(name);
            });
  }

  /** The server has chosen this address, so a failure only quotes it. */
  private InputStream openContext(URI context) {
    try {
      return new ByteArrayInputStream(
          backend.fetcher().fetch(context.toString(), Syntax.JSON_LD.mediaType(), deadline).body());
    } catch (HindsightException failure) {
      deadline.check();
      throw dump.failed("a JSON-LD context of its file cannot be read")
          .quoting(failure.getMessage())
          .as(failure.code());
    }
  }

  @Override
  public void dataFile(String name) {
    throw dump.failed(
            "a file of its archive may hold statements and has no name that gives its syntax, so the store is left as it is")
        .quoting(name);
  }

  @Override
  public void file(String name) {
    note("the file " + name);
  }

  @Override
  public void key(String name) {
    note("the undefined key " + name);
  }

  private synchronized void note(String what) {
    if (leftOut.size() < MOST_NAMED) {
      leftOut.add(what);
    }
  }
}

package dev.hindsight.gateway.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.TokenSecrets;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.query.Query;
import dev.hindsight.rdf.Delivery;
import dev.hindsight.rdf.Document;
import dev.hindsight.rdf.ForeignFormat;
import dev.hindsight.rdf.RdfReader;
import dev.hindsight.rdf.Syntax;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.james.mime4j.MimeException;
import org.apache.james.mime4j.stream.BodyDescriptor;
import org.apache.james.mime4j.stream.EntityState;
import org.apache.james.mime4j.stream.MimeConfig;
import org.apache.james.mime4j.stream.MimeTokenStream;
import org.apache.james.mime4j.stream.RawField;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.jspecify.annotations.Nullable;

/** The files in a request's body, loaded as one write. */
public final class UploadedFiles {
  public static final long USUAL_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(7);

  public static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  private static final int MAX_REJECTS = 100_000;

  /** What the files take the place of. */
  public enum Mode {
    ADD,
    /** The files of a form that names no graph. Only those of triples go to the new one. */
    ADD_FORM,
    /** One graph. A few statements are an ordinary small write. */
    PUT,
    REPLACE_GRAPH,
    REPLACE_STORE
  }

  /**
   * How an upload has ended.
   *
   * @param report what was loaded, for the client
   * @param meantForGraph whether any file was meant for the graph
   * @param created whether the write made its graph, if that was asked
   */
  public record Result(Map<String, Object> report, boolean meantForGraph, boolean created) {}

  private final Call call;
  private final Commits commits;
  private final LoadIntake intake;
  private final @Nullable String format;
  private final @Nullable String givenBase;
  private final @Nullable String base;
  private final Term graph;

  /** Takes the place of the graph for a form's files of quads, if the request has named none. */
  private final @Nullable Term ownGraph;

  private final boolean skipping;
  private final boolean keepsLabels;

  /** A failed export leaves an empty file. A backup has checksums, and a PUT is the standard's. */
  private final boolean refusesEmptyFiles;

  private final List<String> rejects = new ArrayList<>();
  private final Omissions omissions = new Omissions();
  private boolean meantForGraph;

  /** False if what may be a repeat cannot be parsed. It is then read only to recognise it. */
  private boolean counted = true;

  /** Of every file's syntax and bytes, if the request has an idempotency key. */
  private final @Nullable MessageDigest content;

  private UploadedFiles(
      Call call,
      Commits commits,
      LoadIntake intake,
      Term graph,
      Mode mode,
      @Nullable String usualBase) {
    content = commits.key().isGiven() ? TokenSecrets.newDigest() : null;
    this.graph = graph;
    ownGraph = mode == Mode.ADD_FORM ? commits.store().graph() : null;
    meantForGraph = ownGraph == null;
    this.call = call;
    this.commits = commits;
    this.intake = intake;
    format = call.parameters().one("format");
    String given = call.parameters().one("base");
    givenBase = given == null ? null : TermRules.iri(given).text();
    base = givenBase == null ? usualBase : givenBase;
    skipping = call.parameters().flag("skip-bad");
    keepsLabels = keepsLabels(call);
    refusesEmptyFiles =
        (mode == Mode.REPLACE_GRAPH || mode == Mode.REPLACE_STORE)
            && !call.parameters().flag("restore");
  }

  /** Whether a load names blank nodes by their labels, which may be those of any store's data. */
  public static boolean keepsLabels(Call call) {
    boolean keeps = call.parameters().flag("keep-labels");
    if (keeps) {
      String name = call.parameters().one("store");
      Store own = name == null ? null : call.catalog().layout().store(name);
      // A replacement writes to no other store, so this one's owner may restore it.
      boolean restoresOwn =
          own != null
              && call.parameters().flag("replace")
              && (call.rights().admin() & own.mask()) != 0;
      if (!restoresOwn) {
        call.rights().requireAdmin();
      }
    }
    return keeps;
  }

  /**
   * Reads the body and commits it, and describes what was loaded.
   *
   * @param graph takes the statements that name no graph
   * @param mode what is cleared first
   * @param newNames those that the graph may get if it is new; none if that need not be found out
   */
  public static Result run(
      Call call,
      Commits commits,
      Term graph,
      Mode mode,
      @Nullable String base,
      List<Term> newNames) {
    Exchange exchange = call.exchange();
    boolean deleting = call.parameters().flag("delete");
    boolean adding = mode == Mode.ADD || mode == Mode.ADD_FORM;
    Write rest =
        Write.of(adding ? List.of() : List.of(graph), List.of(), List.of())
            .emptying(StandbyGate.emptied(call));
    if (call.parameters().one("store") != null && !deleting) {
      rest = rest.withHomes(Map.of(graph, commits.store().name()));
    }
    if (mode == Mode.REPLACE_GRAPH || call.parameters().flag("restore")) {
      rest = rest.bulkIn(Query.ALL_STORES);
    }
    LoadIntake intake = new LoadIntake(call, commits, rest, graph, mode, deleting, THREADS);
    UploadedFiles upload = new UploadedFiles(call, commits, intake, graph, mode, base);
    String name = nameOf(call);
    String type = exchange.mediaType();
    String typeHeader = exchange.headerList(HttpHeaderNames.CONTENT_TYPE);
    Syntax syntax = isForm(call) ? null : syntaxOf(upload.format, type, name);
    Delivery delivery =
        Delivery.of(
            true, type, exchange.headerList(HttpHeaderNames.CONTENT_ENCODING), exchange.charset());
    InputStream body = exchange.stream();
    try {
      CompletableFuture<Void> files =
          CompletableFuture.runAsync(
              () -> {
                if (syntax == null) {
                  upload.readParts(body, typeHeader);
                } else {
                  upload.read(body, upload.document(name, syntax, upload.base, delivery));
                }
                upload.unlessFailed(intake::close);
              },
              call.backend().workers());
      intake.prepare(files);
      Fiber.await(files);
      if (upload.content != null) {
        commits.key().fingerprint(upload.content.digest());
      }
      // A token may have been revoked, or a graph made, while the files came.
      call.renewCatalog();
      HindsightException refusal = intake.refusal.get();
      if (refusal != null) {
        if (!newNames.isEmpty()) {
          commits.key().creates(false);
        }
        return upload.result(
            commits.unlessRepeated(
                () -> {
                  throw refusal;
                }));
      }
      long version =
          StoreRetry.commit(
              call,
              intake.isBulk(),
              () ->
                  ConflictRetry.run(
                      call,
                      commits,
                      pending -> {
                        if (!newNames.isEmpty() && upload.meantForGraph) {
                          noteIfNew(graph, newNames, new Reads(call, pending), commits);
                        }
                        return intake.commit(pending);
                      }));
      intake.repair.returnKeys(call);
      return upload.result(version);
    } finally {
      intake.abort();
    }
  }

  private Result result(long version) {
    Map<String, Object> report = Json.object("version", version);
    if (counted) {
      report.put("triples", intake.count());
      report.put("skipped", rejects.size());
      report.put("rejects", rejects);
      if (intake.isPatch()) {
        report.put("added", intake.count(false));
        report.put("deleted", intake.count(true));
      }
    }
    return new Result(
        counted ? omissions.addedTo(report) : report, meantForGraph, commits.key().creates());
  }

  /** The statements were read under one name, so they cannot follow a rival that took another. */
  private static void noteIfNew(Term graph, List<Term> names, Reads reads, Commits commits) {
    commits.key().creates(!reads.existed(graph));
    for (Term name : commits.key().creates() ? names : List.<Term>of()) {
      if (!name.equals(graph) && reads.existed(name)) {
        throw new HindsightException(
            ErrorCode.WRITE_NOT_APPLIED,
            "another request has made this graph meanwhile, as " + name + "; send this one again");
      }
    }
  }

  public static boolean isForm(Call call) {
    return call.exchange().mediaType().startsWith("multipart/");
  }

  private static String nameOf(Call call) {
    return Objects.requireNonNullElse(call.parameters().one("name"), "the upload");
  }

  /** Whether the request says that its body is in a syntax that names graphs. */
  public static boolean statesQuads(Call call) {
    Syntax syntax = stated(call);
    return syntax != null && syntax.namesGraphs();
  }

  /** Whether the body is known to name no graph. */
  public static boolean statesTriples(Call call) {
    Syntax syntax = stated(call);
    return syntax == Syntax.N_TRIPLES || syntax == Syntax.TURTLE || syntax == Syntax.RDF_XML;
  }

  private static @Nullable Syntax stated(Call call) {
    return stated(call.parameters().one("format"), call.exchange().mediaType(), nameOf(call));
  }

  /** A stated format decides; then a media type that is particular to RDF; then the file's name. */
  private static @Nullable Syntax stated(@Nullable String format, String mediaType, String name) {
    Syntax byType = mediaType.equals("text/plain") ? Syntax.N_TRIPLES : Syntax.named(mediaType);
    Syntax byName = Syntax.ofFile(name);
    boolean particular = byType != null && byType.mediaType().equals(mediaType);
    return format != null ? Syntax.named(format) : particular || byName == null ? byType : byName;
  }

  public static Syntax syntaxOf(@Nullable String format, String mediaType, String name) {
    Syntax syntax = stated(format, mediaType, name);
    if (syntax == null
        && format == null
        && (Syntax.isArchive(name) || mediaType.equals("application/zip"))) {
      // Any will do, since each of its files is read as its own name says.
      return Syntax.N_QUADS;
    }
    if (syntax == null) {
      ForeignFormat foreign = ForeignFormat.ofFile(name);
      throw new HindsightException(
          ErrorCode.UNSUPPORTED_MEDIA_TYPE,
          foreign != null
              ? name + ": " + foreign.problem()
              : "the syntax of "
                  + name
                  + " is not known; give its format: nt, nq, ttl, trig, rdf, jsonld or patch");
    }
    return syntax;
  }

  static RdfReader readerFor(Call call, Omissions omissions) {
    return new RdfReader(
        call.backend().workers(),
        context ->
            new ByteArrayInputStream(
                call.fetchForFile(context.toString(), Syntax.JSON_LD.mediaType())),
        omissions);
  }

  private Document document(String name, Syntax syntax, @Nullable String base, Delivery delivery) {
    return new Document(name, syntax, base, skipping ? this::reject : null, keepsLabels, delivery);
  }

  private void read(InputStream file, Document document) {
    if (content == null) {
      parse(file, document);
      return;
    }
    MessageDigest digest = TokenSecrets.newDigest();
    InputStream digested =
        new DigestInputStream(file, digest) {
          @Override
          public void close() {
            // A parser may stop, and close its input, before the end.
          }
        };
    unlessFailed(() -> parse(digested, document));
    try {
      digested.transferTo(OutputStream.nullOutputStream());
    } catch (IOException broken) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, document.name() + " breaks off: " + broken.getMessage());
    }
    content.update(digest.digest(document.syntax().mediaType().getBytes(UTF_8)));
  }

  private void unlessFailed(Runnable step) {
    counted = counted && intake.refusal.passes(step);
  }

  private void parse(InputStream file, Document document) {
    readerFor(call, omissions)
        .onEmptyFile(this::checkEmpty)
        .onPatch(intake::patch)
        .read(file, document, intake.sinks());
  }

  private void checkEmpty(String file) {
    if (refusesEmptyFiles) {
      throw new HindsightException(
          ErrorCode.BAD_DATA,
          file
              + " holds no statement, so nothing was replaced; leave it out, or use CLEAR to empty a graph or a store");
    }
  }

  private void reject(String problem) {
    if (rejects.size() == MAX_REJECTS) {
      throw new HindsightException(
          ErrorCode.BAD_DATA, "over 100,000 lines are bad, such as " + rejects.getFirst());
    }
    rejects.add(problem);
  }

  private void readParts(InputStream body, String contentType) {
    // Strict, so that a body with no closing boundary is an error and not a shorter load.
    MimeTokenStream parts =
        new MimeTokenStream(
            MimeConfig.custom()
                .setStrictParsing(true)
                .setMaxContentLen(-1)
                .setMaxLineLen(8192)
                .build());
    parts.parseHeadless(body, contentType);
    String name = null;
    boolean hasFile = false;
    try {
      for (EntityState state = parts.getState();
          state != EntityState.T_END_OF_STREAM;
          state = parts.next()) {
        if (state == EntityState.T_START_BODYPART) {
          name = null;
        } else if (state == EntityState.T_FIELD
            && parts.getField().getName().equalsIgnoreCase("Content-Disposition")) {
          name = fileName((RawField) parts.getField()).orElse(name);
        } else if (state == EntityState.T_BODY) {
          hasFile |= readPart(parts.getDecodedInputStream(), parts.getBodyDescriptor(), name);
        }
      }
    } catch (IOException | MimeException bad) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "the multipart body is malformed: " + bad.getMessage());
    }
    if (!hasFile) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "the multipart body holds no file");
    }
  }

  /** Says whether the part was a file. A browser sends an empty one for an input left unused. */
  private boolean readPart(InputStream part, BodyDescriptor head, @Nullable String fileName)
      throws IOException {
    PushbackInputStream body = new PushbackInputStream(part);
    int first = body.read();
    if (first >= 0) {
      body.unread(first);
    } else if (fileName == null) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "the multipart body has an empty field, which is no file");
    } else if (fileName.isEmpty()) {
      return false;
    }
    String name = Objects.requireNonNullElse(fileName, "a part");
    String type = head.getMimeType();
    Syntax stated = stated(format, type, name);
    Term other = stated != null && stated.namesGraphs() ? ownGraph : null;
    meantForGraph |= other == null;
    intake.fill(other == null ? graph : other);
    Delivery delivery = Delivery.of(true, type, "", head.getCharset());
    read(
        body,
        document(name, syntaxOf(format, type, name), other == null ? base : givenBase, delivery));
    intake.requireWholeFile(name);
    return true;
  }

  private static Optional<String> fileName(RawField disposition) {
    return RawFieldParser.DEFAULT.parseRawBody(disposition).getParams().stream()
        .filter(parameter -> parameter.getName().equalsIgnoreCase("filename"))
        .map(parameter -> Objects.requireNonNullElse(parameter.getValue(), ""))
        .findFirst();
  }
}

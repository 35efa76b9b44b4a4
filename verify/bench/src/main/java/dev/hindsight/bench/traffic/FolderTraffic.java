package dev.hindsight.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.answer.TsvResults;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * Shapes from a folder: {@code shapes/NAME.rq} with {@code $name} for each parameter, its constants
 * in {@code shapes/NAME.tsv}, and some answers in {@code expected/NAME.ROW.tsv.gz}. Shapes and rows
 * are drawn evenly.
 */
public final class FolderTraffic implements Traffic {
  private static final Pattern PARAMETER = Pattern.compile("\\$\\w+");
  private static final Pattern ORDER_BY = Pattern.compile("(?i)\\bORDER\\s+BY\\b[^}]*$");

  private final List<List<Query>> shapes = new ArrayList<>();
  private final List<Query> expected = new ArrayList<>();

  public FolderTraffic(Path folder) throws IOException {
    if (!Files.isDirectory(folder.resolve("shapes"))) {
      throw new IOException(folder + " has no folder named shapes");
    }
    try (Stream<Path> files = Files.list(folder.resolve("shapes"))) {
      for (Path file : files.filter(it -> it.toString().endsWith(".rq")).sorted().toList()) {
        shapes.add(read(folder, file.getFileName().toString().replaceFirst("\\.rq$", "")));
      }
    }
    if (shapes.isEmpty()) {
      throw new IOException(folder.resolve("shapes") + " has no .rq file");
    }
  }

  @Override
  public Query next(SplittableRandom random) {
    List<Query> rows = shapes.get(random.nextInt(shapes.size()));
    return rows.get(random.nextInt(rows.size()));
  }

  @Override
  public List<Query> examples(int each) {
    return expected;
  }

  private List<Query> read(Path folder, String name) throws IOException {
    String template = text(folder.resolve("shapes/" + name + ".rq"));
    Path constants = folder.resolve("shapes/" + name + ".tsv");
    List<String> lines = text(constants).lines().toList();
    if (lines.size() < 2) {
      throw new IOException(constants + " needs a header and a line of constants");
    }
    List<String> header = List.of(lines.getFirst().split("\t"));
    boolean ordered = ORDER_BY.matcher(template).find();
    List<Query> queries = new ArrayList<>();
    for (int row = 1; row < lines.size(); row++) {
      String[] values = lines.get(row).split("\t");
      if (values.length != header.size()) {
        throw new IOException(constants + ", line " + (row + 1) + ": expected " + header);
      }
      String text =
          PARAMETER
              .matcher(template)
              .replaceAll(
                  found -> {
                    int column = header.indexOf(found.group());
                    return Matcher.quoteReplacement(column < 0 ? found.group() : values[column]);
                  });
      Path file = folder.resolve("expected/" + name + "." + row + ".tsv.gz");
      Answer answer = Files.exists(file) ? TsvResults.read(text(file).lines().toList()) : null;
      queries.add(new Query(name, text, ordered, answer, answer));
      if (answer != null) {
        expected.add(queries.getLast());
      }
    }
    return queries;
  }

  private static String text(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
      return new String(in.readAllBytes(), UTF_8).replaceFirst("^\\x{FEFF}", "");
    }
  }
}

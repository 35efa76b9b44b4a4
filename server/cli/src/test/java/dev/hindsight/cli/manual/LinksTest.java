package dev.hindsight.cli.manual;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;
import org.junit.jupiter.api.Test;

/** Checks the links of the manual and the journal, and the pages that the sources name. */
class LinksTest {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

  /** The anchors of a page's headings, as GitHub makes them, and its links to other files. */
  private static final class Page extends AbstractVisitor {
    final List<String> anchors = new ArrayList<>();
    final List<String> links = new ArrayList<>();

    static Page read(Path file) throws IOException {
      Page page = new Page();
      Parser.builder().build().parse(Files.readString(file)).accept(page);
      page.links.removeIf(link -> link.matches("\\w+:.*"));
      return page;
    }

    @Override
    public void visit(Heading heading) {
      String title = TextContentRenderer.builder().build().render(heading).strip();
      anchors.add(title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'));
    }

    @Override
    public void visit(Link link) {
      links.add(link.getDestination());
    }

    @Override
    public void visit(Image image) {
      links.add(image.getDestination());
    }
  }

  @Test
  void everyLinkLeadsToAFileAndItsHeading() throws IOException {
    List<String> broken = new ArrayList<>();
    for (Path file : files(".*\\.md", "README.md", "CHANGELOG.md", "docs", "journal")) {
      for (String link : Page.read(file).links) {
        if (!resolves(file, link)) {
          broken.add(ROOT.relativize(file) + ": " + link);
        }
      }
    }
    assertEquals(List.of(), broken);
  }

  @Test
  void everyPageCanBeReachedFromTheReadme() throws IOException {
    Set<Path> unreached = new TreeSet<>(files(".*\\.md", "CHANGELOG.md", "docs"));
    Deque<Path> reached = new ArrayDeque<>(List.of(ROOT.resolve("README.md")));
    while (!reached.isEmpty()) {
      Path file = reached.remove();
      for (String link : Page.read(file).links) {
        if (unreached.remove(target(file, link))) {
          reached.add(target(file, link));
        }
      }
    }
    assertEquals(Set.of(), unreached);
  }

  /** {@code packaging/release} turns a link to the journal into plain text. */
  @Test
  void shippedPagesLinkToNoSourceFile() throws IOException {
    List<String> outside = new ArrayList<>();
    for (Path file : files(".*\\.md", "README.md", "CHANGELOG.md", "docs")) {
      for (String link : Page.read(file).links) {
        String top = ROOT.relativize(target(file, link)).getName(0).toString();
        if (!Set.of("README.md", "CHANGELOG.md", "LICENSE", "docs", "journal").contains(top)) {
          outside.add(ROOT.relativize(file) + ": " + link);
        }
      }
    }
    assertEquals(List.of(), outside);
  }

  @Test
  void sourcesNameOnlyPagesThatExist() throws IOException {
    Pattern page = Pattern.compile("\\bdocs/[\\w/-]+\\.md(#[\\w-]+)?");
    String sources = "check|packaging/.*|.*/src/main/.*\\.(java|js|html|properties)";
    List<String> broken = new ArrayList<>();
    for (Path file :
        files(sources, "check", "packaging", "base", "store", "engine", "server", "verify")) {
      for (Matcher named = page.matcher(Files.readString(file)); named.find(); ) {
        if (!resolves(ROOT.resolve("README.md"), named.group())) {
          broken.add(ROOT.relativize(file) + ": " + named.group());
        }
      }
    }
    assertEquals(List.of(), broken);
  }

  private static boolean resolves(Path from, String link) throws IOException {
    Path target = target(from, link);
    int hash = link.indexOf('#');
    return Files.exists(target)
        && (hash < 0 || Page.read(target).anchors.contains(link.substring(hash + 1)));
  }

  private static Path target(Path from, String link) {
    String path = link.replaceFirst("#.*", "");
    return path.isEmpty() ? from : from.resolveSibling(path).normalize();
  }

  /** The files under these places whose paths from the root match the pattern. */
  private static List<Path> files(String pattern, String... places) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String place : places) {
      collect(ROOT.resolve(place), files);
    }
    files.removeIf(file -> !ROOT.relativize(file).toString().matches(pattern));
    assertFalse(files.isEmpty(), pattern);
    return files;
  }

  /** It stays out of build folders, where other tests make and delete files meanwhile. */
  private static void collect(Path path, List<Path> files) throws IOException {
    if (!Files.isDirectory(path)) {
      files.add(path);
    } else if (!path.endsWith("target")) {
      try (Stream<Path> children = Files.list(path)) {
        for (Path child : children.toList()) {
          collect(child, files);
        }
      }
    }
  }
}

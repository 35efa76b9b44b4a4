package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Runs the commands of a page in docs/runbooks as they are printed, but for those that go on in the
 * background.
 *
 * @param url the gateway of a command that names none
 * @param folder has the files that the page names
 * @param own what the reader would put in the place of the page's examples
 */
public record Runbook(String page, String url, Path folder, Map<String, ?> own) {
  public void run(String heading) throws IOException {
    run(heading, _ -> true);
  }

  /** Runs only some lines, where a section offers a choice. */
  public void run(String heading, Predicate<String> chosen) throws IOException {
    String section =
        Files.readString(Path.of("../../docs/runbooks", page))
            .split("# " + heading, -1)[1]
            .split("\n#", -1)[0];
    List<String> lines =
        section
            .lines()
            .filter(each -> each.matches(" *(\\$ )?hindsight .*[^&]"))
            .filter(chosen)
            .toList();
    assertFalse(lines.isEmpty(), heading);
    for (String line : lines) {
      runLine(line.replaceFirst(".*?hindsight ", "").replaceFirst(" +#.*", ""));
    }
  }

  private void runLine(String printed) throws IOException {
    String line =
        printed.startsWith("cluster ") || printed.contains("--url")
            ? printed
            : printed.replaceFirst("(?= > )|$", " --url " + url);
    for (Map.Entry<String, ?> example : own.entrySet()) {
      line = line.replace(example.getKey(), example.getValue().toString());
    }
    String[] parts = line.split(" > ", -1);
    String out =
        Shell.succeeds(
            Pattern.compile("'[^']*'|\\S+")
                .matcher(parts[0])
                .results()
                .map(word -> word.group().replace("'", ""))
                .map(
                    word ->
                        word.matches("saved|.*\\.(rdfp|rq|token)") ? folder.resolve(word) : word)
                .toArray());
    if (parts.length > 1) {
      Files.writeString(folder.resolve(parts[1]), out);
    }
  }
}

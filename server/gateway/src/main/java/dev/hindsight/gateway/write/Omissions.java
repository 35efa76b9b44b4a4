package dev.hindsight.gateway.write;

import dev.hindsight.rdf.OmissionSink;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.lang3.StringUtils;

/** What a write's files held and it did not load, for its answer. Any thread may add to it. */
public final class Omissions implements OmissionSink {
  private static final int MOST_LISTED = 1000;
  private static final int LONGEST_NAME = 1000;

  private final Set<String> files = new LinkedHashSet<>();
  private final Set<String> keys = new LinkedHashSet<>();

  @Override
  public void file(String name) {
    note(files, name);
  }

  @Override
  public void key(String name) {
    note(keys, name);
  }

  private synchronized void note(Set<String> names, String name) {
    if (names.size() < MOST_LISTED) {
      names.add(StringUtils.abbreviate(name, LONGEST_NAME));
    }
  }

  synchronized boolean isEmpty() {
    return files.isEmpty() && keys.isEmpty();
  }

  synchronized Map<String, Object> addedTo(Map<String, Object> answer) {
    answer.put("ignoredFiles", List.copyOf(files));
    answer.put("ignoredKeys", List.copyOf(keys));
    return answer;
  }
}

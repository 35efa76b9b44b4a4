package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Drives the console in a real browser. Screenshots are left in {@code target/screenshots}. */
abstract class InBrowser extends OnSmallCluster {
  static final int PHONE_WIDTH = 375;
  static final String MARKUP = "<img src=x onerror='document.title=1'><b>bold</b> &amp;";
  static final String ENDLESS =
      "SELECT * { ?a ?p ?b . ?c ?q ?d . ?e ?r ?f . ?g ?s ?h FILTER(CONCAT(?b, ?d, ?f, ?h) = \"%s\") }"
          .formatted(MARKUP);

  Browser browser;

  @BeforeAll
  void startBrowser(@TempDir Path folder) throws IOException {
    browser = new Browser(folder);
  }

  @BeforeEach
  void openConsole() {
    browser.closeOtherTabs();
    browser.open(client.url());
    browser.script("sessionStorage.clear(); localStorage.clear()");
    browser.open(client.url());
  }

  @AfterEach
  void nothingWasRunBlockedOrFetchedFromElsewhere() {
    assertEquals(List.of(), browser.complaints());
    assertEquals(List.of(), browser.texts("main img, main b"));
    assertEquals(
        List.of(),
        browser.script(
            "return performance.getEntriesByType('resource').map(each => each.name)"
                + ".filter(name => !name.startsWith(location.origin))"));
  }

  @AfterAll
  void stopBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  void write(String text) {
    browser.awaitText(".CodeMirror", "");
    browser.script("document.querySelector('.CodeMirror').CodeMirror.setValue(arguments[0])", text);
  }

  void submit(String button, String text, String expected) {
    write(text);
    browser.click(button);
    browser.awaitText("#outcome", expected);
  }

  void assertFits(String page) throws IOException {
    browser.screenshot("phone-" + page);
    long width = (Long) browser.script("return document.documentElement.scrollWidth");
    assertTrue(width <= PHONE_WIDTH, page + " is " + width + " wide");
  }

  void cancelOldest() {
    client.send("DELETE", "/queries/" + client.get("/queries").json().at("/queries/0/id").asText());
  }

  String written() {
    return (String)
        browser.script("return document.querySelector('.CodeMirror').CodeMirror.getValue()");
  }

  /** Has the page's next call to a path pass through {@code step}, a function of the real call. */
  void intercept(String path, String step) {
    browser.script(
        """
        const [real, path] = [window.fetch, arguments[0]];
        window.fetch = (target, options) => {
          if (target !== path) return real(target, options);
          window.fetch = real;
          return (%s)(() => real(target, options));
        };
        """
            .formatted(step),
        path);
  }
}

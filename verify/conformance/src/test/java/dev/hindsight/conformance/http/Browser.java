package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.security.auth.module.UnixSystem;
import dev.hindsight.conformance.Programs;
import dev.hindsight.conformance.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Headless Chromium, which can resolve no name. */
final class Browser implements AutoCloseable {
  static final int WIDTH = 1200;
  private static final int HEIGHT = 900;
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final ChromeDriverService service;
  private final RemoteWebDriver driver;
  private final Path downloads;

  Browser(Path folder) throws IOException {
    File chromium = Programs.require("chromium", "chromium-browser", "google-chrome");
    File chromedriver = Programs.require("chromedriver");
    downloads = Files.createDirectory(folder.resolve("downloads"));
    ChromeOptions options = new ChromeOptions().setBinary(chromium);
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--window-size=" + WIDTH + "," + HEIGHT,
        "--user-data-dir=" + folder.resolve("profile"));
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    options.setCapability("goog:loggingPrefs", Map.of("browser", "ALL"));
    // Left to itself, it may take a port that another test's cluster has yet to listen on.
    service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(chromedriver)
            .usingPort(TestCluster.freePorts())
            .build();
    service.start();
    driver = new RemoteWebDriver(service.getUrl(), options, false);
  }

  void open(String url) {
    driver.get("about:blank");
    driver.get(url);
  }

  /** Opens a page in a new tab, and gives the tab that was left. */
  String openTab(String url) {
    String left = driver.getWindowHandle();
    driver.switchTo().newWindow(WindowType.TAB).get(url);
    return left;
  }

  /** Gives the tab that was left. */
  String switchTo(String tab) {
    String left = driver.getWindowHandle();
    driver.switchTo().window(tab);
    return left;
  }

  void closeOtherTabs() {
    String kept = driver.getWindowHandle();
    for (String tab : driver.getWindowHandles()) {
      if (!tab.equals(kept)) {
        driver.switchTo().window(tab).close();
      }
    }
    driver.switchTo().window(kept);
  }

  void back() {
    driver.navigate().back();
  }

  void resize(int width) {
    driver.manage().window().setSize(new Dimension(width, HEIGHT));
  }

  Object script(String code, Object... arguments) {
    return driver.executeScript(code, arguments);
  }

  /** The text of each visible element that matches. */
  List<String> texts(String selector) {
    String code =
        "return [...document.querySelectorAll(arguments[0])]"
            + ".filter(each => each.checkVisibility()).map(each => each.textContent)";
    return ((List<?>) script(code, selector)).stream().map(String::valueOf).toList();
  }

  List<String> attributes(String selector, String name) {
    String code =
        "return [...document.querySelectorAll(arguments[0])]"
            + ".map(each => each.getAttribute(arguments[1]))";
    return ((List<?>) script(code, selector, name)).stream().map(String::valueOf).toList();
  }

  void awaitText(String selector, String words) {
    await(
        words + " in " + selector,
        () -> texts(selector).stream().anyMatch(text -> text.contains(words)));
  }

  /** Clicks the button or link with this label, once it is there. */
  void click(String label) {
    By path = By.xpath("//*[self::button or self::a][. = '" + label + "']");
    await(
        label,
        () -> {
          try {
            var found =
                driver.findElements(path).stream().filter(each -> each.isDisplayed()).findFirst();
            found.ifPresent(each -> each.click());
            return found.isPresent();
          } catch (StaleElementReferenceException redrawn) {
            return false;
          }
        });
  }

  /** The keys go to the focus, since the driver refuses them to the editor's hidden field. */
  void type(String selector, CharSequence... keys) {
    script("document.querySelector(arguments[0]).focus()", selector);
    new Actions(driver).sendKeys(keys).perform();
  }

  void pressWithControl(Keys key) {
    new Actions(driver).keyDown(Keys.CONTROL).sendKeys(key).keyUp(Keys.CONTROL).perform();
  }

  /** Makes the page's timers ten times as fast. */
  void hurryClock() {
    script(
        """
        const [later, limit] = [setTimeout, AbortSignal.timeout.bind(AbortSignal)];
        window.setTimeout = (work, millis, ...rest) => later(work, millis / 10, ...rest);
        AbortSignal.timeout = (millis) => limit(millis / 10);
        """);
  }

  void pointAt(String selector) {
    new Actions(driver).moveToElement(driver.findElement(By.cssSelector(selector))).perform();
  }

  void clickWherePointing() {
    new Actions(driver).click().perform();
  }

  void confirm() {
    driver.switchTo().alert().accept();
  }

  String downloaded(String name) throws IOException {
    Path file = downloads.resolve(name);
    await(name, () -> file.toFile().length() > 0);
    return Files.readString(file);
  }

  /** Uncaught errors and breaches of the content policy since the last call. */
  List<String> complaints() {
    return driver.manage().logs().get("browser").getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.matches(".* responded with a status of (40[0139]|499|503).*"))
        .toList();
  }

  void screenshot(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  private void await(String what, BooleanSupplier condition) {
    long start = System.nanoTime();
    SmallCluster.await(
        () -> {
          assertTrue(
              System.nanoTime() - start < PATIENCE_NANOS,
              () -> "no " + what + ". The page says " + texts("main") + complaints());
          return condition.getAsBoolean();
        });
  }

  @Override
  public void close() {
    try (service) {
      driver.quit();
    }
  }
}

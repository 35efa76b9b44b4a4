# The JVM's warnings landed among a command's data

Status: fixed

- **Found by** a check of `--help` against the manual.
- **How it showed.** `hindsight node --help` began with five lines about the limit on memory mappings. With `-XX:+UseLargePages` on a machine without them, every command's output began with such a line, so a file from `export` or `query` would too.
- **Cause.** The JVM logs to standard output by default.
- **Fix.** `jvm.options` sends its warnings and errors to standard error.
- **Failed attempt.** `-Xlog:disable` also ended the log files that `JAVA_TOOL_OPTIONS` asks for.
- **Test.** `LauncherTest.theJvmsOwnWarningsStayOutOfTheOutput`

# A named query's header was misread, or passed over

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** `default: *usual` became the text `usual`, and `maximum: 010` was 8. `#+` lines after a `PREFIX` were ignored, with their bounds.
- **Cause.** Jackson's YAML parser resolves no alias, and reads numbers by YAML 1.1. Only the comments before the first token were read.
- **Fix.** `YamlTexts` composes the document with SnakeYAML, keeps each value as its text, and bounds what aliases expand to. Every `#+` line counts. A stricter reader could have made a stored query break `GET /api`, and so backups. So `NamedQuery` takes any stored text, falls back on its leading lines, and refuses it only when it is stored or called.
- **Test.** `NamedQueryTest`: `anAliasStandsForItsAnchorsValue`, `linesOfTheHeaderCountWhereverTheyStandButInAString`, `aTextThatOnlyAnEarlierReleaseWouldStoreCanStillBeListed`.

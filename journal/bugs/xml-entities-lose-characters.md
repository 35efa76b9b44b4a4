# An XML entity lost its characters beyond U+FFFF

Status: fixed

- **Found by** testing another fix.
- **How it showed.** `<!ENTITY e "a😀b">` gave `ab`. Bytes that windows-1252 or Shift_JIS lack loaded without an error.
- **Cause.** The JDK's XML parser drops such a character from an entity's value, and decodes most encodings leniently.
- **Fix.** Such characters are escaped in the prolog, and `EncodedText` decodes strictly.
- **Test.** `RdfXmlTest.anEntityKeepsEveryCharacter`, `aByteThatItsEncodingLacksIsRefused`

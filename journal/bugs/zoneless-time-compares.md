# The manual misdescribed how times without a zone compare

Status: fixed

Found by an independent test of queries. It said that no such time compares with a zoned one within 14 hours, and only dates behave so.

**Cause.** The code follows XPath, as SPARQL requires for `xsd:dateTime`. The sentence was too wide.

**Fix.** The sentence now names dates alone. No behaviour changed.

**Test.** Two cases of `values.txt` state both halves. They passed before too.

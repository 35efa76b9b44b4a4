package dev.hindsight.sparql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import org.junit.jupiter.api.Test;

class KeyFormTest {
  @Test
  void anInstantTooFineForJenaIsSentAsText() {
    String type = TermKind.XSD + "dateTime";
    assertEquals(KeyForm.TERM, KeyForm.of(Term.typed("2020-01-01T00:00:00.123", type)));
    assertEquals(KeyForm.TEXT, KeyForm.of(Term.typed("2020-01-01T00:00:00.123456789012", type)));
  }
}

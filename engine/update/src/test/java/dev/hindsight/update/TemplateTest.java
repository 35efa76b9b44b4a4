package dev.hindsight.update;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.Queries;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.junit.jupiter.api.Test;

class TemplateTest {
  private static final Term NODE = Term.iri("urn:n");

  private final List<Quad> quads = new ArrayList<>();

  private static Template inserting(String triples) {
    UpdateModify modify =
        (UpdateModify)
            Queries.parseUpdate("WITH <urn:g> INSERT { " + triples + " } WHERE {}")
                .getOperations()
                .getFirst();
    return Modification.of(modify, null).inserted();
  }

  @Test
  void whatIsUnboundOrNotRdfIsLeftOut() {
    Term literal = Term.integer(1);
    inserting("?a <urn:n> ?b . ?b <urn:n> ?a . ?a ?b ?a . ?a <urn:n> ?c")
        .fill(new Term[] {NODE, literal, null}, quads::add);
    assertEquals(List.of(new Quad(NODE, NODE, literal, Term.iri("urn:g"))), quads);
  }

  @Test
  void eachSolutionHasBlankNodesOfItsOwn() {
    Template template = inserting("_:b <urn:n> _:b");
    template.fill(new Term[0], quads::add);
    template.fill(new Term[0], quads::add);
    assertEquals(quads.getFirst().subject(), quads.getFirst().object());
    assertNotEquals(quads.getFirst().subject(), quads.getLast().subject());
  }
}

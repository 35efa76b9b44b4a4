package dev.hindsight.sparql.reasoning;

import static dev.hindsight.sparql.reasoning.Vocabulary.DOMAIN;
import static dev.hindsight.sparql.reasoning.Vocabulary.EQUIVALENT_CLASS;
import static dev.hindsight.sparql.reasoning.Vocabulary.EQUIVALENT_PROPERTY;
import static dev.hindsight.sparql.reasoning.Vocabulary.INVERSE;
import static dev.hindsight.sparql.reasoning.Vocabulary.RANGE;
import static dev.hindsight.sparql.reasoning.Vocabulary.SUBCLASS;
import static dev.hindsight.sparql.reasoning.Vocabulary.SUBPROPERTY;
import static dev.hindsight.sparql.reasoning.Vocabulary.SYMMETRIC;
import static dev.hindsight.sparql.reasoning.Vocabulary.TRANSITIVE;
import static dev.hindsight.sparql.reasoning.Vocabulary.TYPE;
import static dev.hindsight.sparql.reasoning.Vocabulary.UNUSED_CLASSES;
import static dev.hindsight.sparql.reasoning.Vocabulary.UNUSED_PREDICATES;

import dev.hindsight.algebra.Canonical;
import dev.hindsight.algebra.IndexedRows;
import dev.hindsight.core.Budget;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some axioms say of classes and properties.
 *
 * <p>All that they say of properties, but for transitivity, is one hierarchy of roles: an inverse
 * is a role below and above another, and a symmetric property lies below its own inverse. A range
 * is the domain of the inverse. The schema's own vocabulary is in that hierarchy too, which is how
 * an equivalence comes to be two inclusions, and how a subproperty of {@code rdfs:subClassOf}
 * counts.
 */
public final class Schema {
  /** Entails nothing, not even that {@code rdfs:subClassOf} is transitive. */
  public static final Schema NONE = new Schema(Identity.NONE, null);

  private static final int LISTED_UNUSED = 20;

  private final Identity identity;
  private final @Nullable List<Term> graphs;
  private final Role type;
  private final Hierarchy<Role> roles = new Hierarchy<>();
  private final Hierarchy<Term> classes = new Hierarchy<>();
  private final SortedSet<Term> transitive = new TreeSet<>();
  private final SortedMap<Role, List<Term>> domains = new TreeMap<>();
  private final Map<Term, List<Role>> rolesByDomain = new HashMap<>();

  /** The domains and the classes above them, which are mostly a small part of all. */
  private Hierarchy<Term> domainClasses = new Hierarchy<>();

  private IndexedRows subclasses = IndexedRows.of(2, List.of());
  private List<String> firstUnused = List.of();
  private boolean omitsLiterals;
  private int unusedCount;
  private int axiomCount;

  private Schema(Identity identity, @Nullable List<Term> graphs) {
    this.graphs = graphs;
    this.identity = identity;
    type = roleOf(TYPE);
  }

  /**
   * From triples as they are stored. Each term counts as the least of its group. Its size is in
   * proportion to theirs.
   *
   * @param graphs those that hold them, or null if they are those of all graphs
   */
  public static Schema of(
      Collection<Axiom> stored, Identity identity, @Nullable List<Term> graphs, Budget budget) {
    Schema schema = new Schema(identity, graphs);
    schema.new Reading(new HashSet<>(stored), budget).run();
    return schema;
  }

  /**
   * Finds the triples that a schema is made from, as far as this one knows. They may name further
   * predicates for axioms, so read until the query stays the same.
   *
   * @param wanted which predicates to ask for
   */
  public Canonical query(Predicate<Term> wanted) {
    return TripleQueries.of(
        Stream.concat(
                Stream.of(SUBCLASS, SUBPROPERTY, INVERSE, DOMAIN, RANGE),
                UNUSED_PREDICATES.stream())
            .flatMap(this::spellingsBelow)
            .map(Role::property)
            .distinct()
            .filter(wanted)
            .toList(),
        spellingsBelow(TYPE)
            .filter(role -> role.property().equals(TYPE) || wanted.test(role.property()))
            .toList(),
        Stream.concat(Stream.of(SYMMETRIC, TRANSITIVE), UNUSED_CLASSES.stream())
            .flatMap(kind -> classes.below(identity.least(kind)).stream())
            .flatMap(kind -> identity.groupOf(kind).stream())
            .distinct()
            .toList());
  }

  /** The roles at or below a predicate, as they may be stored. */
  private Stream<Role> spellingsBelow(Term predicate) {
    return roles.below(roleOf(predicate)).stream()
        .flatMap(
            role ->
                identity.groupOf(role.property()).stream()
                    .filter(term -> term.kind() == TermKind.IRI)
                    .map(term -> new Role(term, role.inverted())));
  }

  /** How many triples it was made from, used or not. */
  public int axiomCount() {
    return axiomCount;
  }

  public int unusedCount() {
    return unusedCount;
  }

  /** The first few of the axioms that it does not use, in the order of their texts. */
  public List<String> firstUnused() {
    return firstUnused;
  }

  @Nullable List<Term> graphs() {
    return graphs;
  }

  /** The roles whose triples lead from a class to one above it. */
  List<Role> subclassRoles() {
    return roles.below(roleOf(SUBCLASS));
  }

  /** Whether some triple of an axiom's form is left out, since it has a literal. */
  boolean omitsLiterals() {
    return omitsLiterals;
  }

  Role type() {
    return type;
  }

  Hierarchy<Role> roles() {
    return roles;
  }

  Hierarchy<Term> classes() {
    return classes;
  }

  /** A row for each class and each of its direct superclasses. */
  IndexedRows subclasses() {
    return subclasses;
  }

  SortedSet<Term> transitive() {
    return transitive;
  }

  SortedMap<Role, List<Term>> domains() {
    return domains;
  }

  /** Those whose domain is this class or one below it. */
  List<Role> rolesWithDomain(Term domain) {
    return domainClasses.below(domain).stream()
        .flatMap(each -> rolesByDomain.getOrDefault(each, List.of()).stream())
        .toList();
  }

  /** Whether anything can have a class that no triple gives it. */
  boolean entailsClasses() {
    return !classes.isEmpty() || !domains.isEmpty();
  }

  /** Whether anything can have this class with no triple that says so. */
  boolean entails(Term ofClass) {
    return classes.hasChildren(ofClass) || rolesByDomain.containsKey(ofClass);
  }

  private Role roleOf(Term property) {
    return Role.of(identity.least(property));
  }

  /** Fills the schema in. */
  private final class Reading {
    private final Map<Term, List<Axiom>> byPredicate = new HashMap<>();
    private final Set<Axiom> unused = new HashSet<>();
    private final Set<List<Role>> inclusions = new HashSet<>();

    private final Budget budget;

    Reading(Collection<Axiom> stored, Budget budget) {
      this.budget = budget;
      for (Axiom axiom : stored) {
        Axiom merged =
            new Axiom(
                identity.least(axiom.subject()),
                identity.least(axiom.predicate()),
                identity.least(axiom.object()));
        omitsLiterals |= axiom.object().kind().isLiteral();
        if (axiom.object().kind().isLiteral()) {
          unused.add(merged);
        } else {
          byPredicate.computeIfAbsent(merged.predicate(), _ -> new ArrayList<>()).add(merged);
        }
      }
      axiomCount = stored.size();
    }

    void run() {
      readHierarchies();
      noteUnusedKinds();
      // Entailed classes would feed these axioms again, which no finite union spells out.
      Set<Role> aboveType = Set.copyOf(roles.above(List.of(type)));
      if (aboveType.contains(type.inverse())) {
        unused.add(new Axiom(type.property(), type.property(), SYMMETRIC));
      }
      for (Role role : roles.below(type)) {
        if (aboveType.contains(role) && transitive.remove(role.property())) {
          unused.add(new Axiom(role.property(), type.property(), TRANSITIVE));
        }
      }
      Set<Term> kindsOfProperty = classesBelow(List.of(SYMMETRIC, TRANSITIVE));
      for (Term side : List.of(DOMAIN, RANGE)) {
        forEach(
            side,
            (property, domain) -> {
              Role role = new Role(property, side.equals(RANGE));
              if (aboveType.contains(role) || aboveType.contains(role.inverse())) {
                unused.add(new Axiom(property, side, domain));
              } else {
                if (kindsOfProperty.contains(domain)) {
                  // It gives members that class, but not what the class means.
                  unused.add(new Axiom(property, side, domain));
                }
                domains.computeIfAbsent(role, _ -> new ArrayList<>(1)).add(domain);
                rolesByDomain.computeIfAbsent(domain, _ -> new ArrayList<>(1)).add(role);
              }
            });
      }
      domainClasses = classes.partAbove(rolesByDomain.keySet());
      List<Term> cells = new ArrayList<>();
      classes.forEachEdge((child, parent) -> cells.addAll(List.of(child, parent)));
      subclasses = IndexedRows.of(2, cells);
      unusedCount = unused.size();
      firstUnused = unused.stream().map(Axiom::toString).sorted().limit(LISTED_UNUSED).toList();
    }

    /** Each kind of axiom may add ways to state the others, so it reads until none is new. */
    private void readHierarchies() {
      builtIn(EQUIVALENT_CLASS, SUBCLASS);
      builtIn(EQUIVALENT_PROPERTY, SUBPROPERTY);
      Set<Role> readForClasses = new HashSet<>();
      int known;
      do {
        budget.checkTime();
        known = inclusions.size();
        forEach(SUBPROPERTY, (lower, upper) -> include(Role.of(lower), Role.of(upper)));
        forEach(
            INVERSE,
            (one, other) -> {
              include(Role.of(one), Role.of(other).inverse());
              include(Role.of(other), Role.of(one).inverse());
            });
        for (Role role : roles.below(roleOf(SUBCLASS))) {
          if (readForClasses.add(role)) {
            forEach(role, classes::add);
          }
        }
        forEachMember(List.of(SYMMETRIC), (it, _) -> include(Role.of(it), Role.of(it).inverse()));
      } while (inclusions.size() > known);
      forEachMember(List.of(TRANSITIVE), (it, _) -> transitive.add(it));
    }

    private void noteUnusedKinds() {
      for (Term predicate : UNUSED_PREDICATES) {
        for (Role role : roles.below(roleOf(predicate))) {
          unused.addAll(byPredicate.getOrDefault(role.property(), List.of()));
        }
      }
      forEachMember(UNUSED_CLASSES, (it, kind) -> unused.add(new Axiom(it, type.property(), kind)));
    }

    private Set<Term> classesBelow(List<Term> kinds) {
      Set<Term> below = new HashSet<>();
      kinds.forEach(kind -> below.addAll(classes.below(identity.least(kind))));
      return below;
    }

    /** Gives each member of some classes, with the class that is stated for it. */
    private void forEachMember(List<Term> kinds, BiConsumer<Term, Term> memberAndClass) {
      Set<Term> below = classesBelow(kinds);
      forEach(
          TYPE,
          (member, stated) -> {
            if (below.contains(stated)) {
              memberAndClass.accept(member, stated);
            }
          });
    }

    private void builtIn(Term equivalence, Term inclusion) {
      include(roleOf(equivalence), roleOf(equivalence).inverse());
      include(roleOf(equivalence), roleOf(inclusion));
      transitive.add(identity.least(equivalence));
      transitive.add(identity.least(inclusion));
    }

    private void include(Role lower, Role upper) {
      if (inclusions.add(List.of(lower, upper))) {
        roles.add(lower, upper);
        roles.add(lower.inverse(), upper.inverse());
      }
    }

    /** Gives the two ends of each axiom with a predicate, or with a role below it. */
    private void forEach(Term predicate, BiConsumer<Term, Term> ends) {
      roles.below(roleOf(predicate)).forEach(role -> forEach(role, ends));
    }

    private void forEach(Role role, BiConsumer<Term, Term> ends) {
      for (Axiom axiom : byPredicate.getOrDefault(role.property(), List.of())) {
        if (role.inverted()) {
          ends.accept(axiom.object(), axiom.subject());
        } else {
          ends.accept(axiom.subject(), axiom.object());
        }
      }
    }
  }
}

package dev.hindsight.core;

/** A triple in a named graph. */
public record Quad(Term subject, Term predicate, Term object, Term graph) {}

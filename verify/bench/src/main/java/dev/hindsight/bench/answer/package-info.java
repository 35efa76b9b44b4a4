/**
 * Fingerprints of SPARQL answers, from the model, from JSON results and from TSV files. Equal
 * answers have equal fingerprints, whichever way they came. Each object that accumulates belongs to
 * one thread.
 */
@NullMarked
package dev.hindsight.bench.answer;

import org.jspecify.annotations.NullMarked;

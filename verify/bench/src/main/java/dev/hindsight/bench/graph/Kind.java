package dev.hindsight.bench.graph;

/**
 * A class of entities. Places near 0 are the popular ones, in every link that has hubs.
 *
 * @param size the entities in one unit of a full-size base graph
 */
public record Kind(int id, String name, int size, Domain domain) {}

// Serving copies: the groups, what each gateway holds, and where answers came from.

import { json } from "./api.js";
import { bar, brief, byId, card, chip, count, html, note, size, table } from "./dom.js";
import { show } from "./redraw.js";

const STATES = { serving: "good", building: "pinned", outdated: "pinned", silent: "bad" };

const groupLink = (number) => (number > 0 ? html("a", { href: `#copies/${number}` }, `group ${number}`) : "none");

function content(number, { holders, predicates }, gateways) {
  const isSilent = (name) => gateways.some(({ gateway, state }) => gateway === name && state === "silent");
  return card(
    bar(`Group ${number}`, holders.map((name) => (isSilent(name) ? chip(`${name}: silent`, STATES.silent) : chip(name)))),
    table(
      ["Predicate", "Triples", "From"],
      predicates.map(({ predicate, triples, stores }) => [
        html("code", { title: predicate }, brief(`<${predicate}>`)),
        count(triples),
        stores,
      ]),
    ),
  );
}

export async function copiesPage(_, number) {
  const { why, neverCopied, answers, percentWithNoStore, groups, gateways } = await json("copies");
  const chosen = groups.find(({ group }) => `${group}` === number) && (await json(`copies/${number}`));
  const groupRows = groups.map((group) => [
    groupLink(group.group),
    `${group.percentOfQueries}%`,
    count(group.predicates),
    size(group.estimatedBytes),
    count(group.holders),
  ]);
  const gatewayRows = gateways.map((gateway) => [
    gateway.gateway,
    groupLink(gateway.group),
    chip(gateway.state, STATES[gateway.state]),
    `${size(gateway.bytes)} of ${size(gateway.limitBytes)}`,
    `${gateway.percentWithNoStore}%`,
    gateway.why,
  ]);
  return () =>
    show(
      byId("copies"),
      card(
        bar(
          `${percentWithNoStore}% of answers needed no store`,
          Object.entries(answers).map(([by, total]) => chip(`${by}: ${count(total)}`)),
        ),
        note(`Why these copies: ${why}.`, neverCopied.length > 0 && ` Never copied: ${neverCopied.join(", ")}.`),
        groups.length > 0 && table(["Group", "Covers queries", "Predicates", "Size", "Holders"], groupRows),
      ),
      ...(chosen ? [content(number, chosen, gateways)] : []),
      card(bar("Gateways"), table(["Gateway", "Group", "State", "Memory", "No store", "Why"], gatewayRows)),
    );
}

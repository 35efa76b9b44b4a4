# Bugs

One file for each: how it was found, how it showed, its cause, its fix and its test. What the fixes cost was measured [after 0.2.0](../cost-of-fixes.md) and [after 0.4.0](../cost-of-later-fixes.md).

[Causes that recur](causes.md) sums them up. Each fixed bug stands under the module that its file mentions most.

## Open

- [A write that lists no keys drops cached results that it does not touch](cache-dropped-by-writes-without-keys.md)
- [A ledger and keepers that are put back to before a drain start without later writes](cluster-put-back-to-before-a-drain.md)
- [Damage that leaves a valid file is not noticed](damage-that-leaves-a-valid-file.md)
- [A keyed repeat applied twice once its key had been forgotten](expired-key-applies-twice.md)
- [Fault runs that miss their limits on full cores](fault-seeds-not-yet-traced.md)
- [Eight fault tests or checkers were made looser during 0.4.0](fault-tests-were-loosened.md)
- [A forced start trusts a keeper on an old copy of its disk](forced-start-trusts-an-old-disk.md)
- [A closed loop is refused, and a tiny pool's overload is not](full-pool-looks-like-a-closed-loop.md)
- [A shard past 60% of its disk cannot be split](fuller-shard-cannot-be-split.md)
- [A gateway vouched for a log that lacked what it had just read](gateway-vouches-for-less-than-it-read.md)
- [After a promotion, the old primary went on taking writes](old-primary-goes-on-writing.md)
- [A path search with an open end and a least length lists all paths](open-ended-search-lists-all-paths.md)
- [A serving copy that loads outgrow passes its limit by over a tenth](outgrown-copy-passes-its-slack.md)
- [Misses under overload that were seen in large runs](overload-not-yet-traced.md)
- [A repeat of a JSON-LD load has no counts once its context has gone](repeat-without-context-lacks-counts.md)
- [A majority of members that is started anew leaves the old majority answering](second-ledger-leaves-the-first-answering.md)
- [A join on computed text with no ASCII letter or digit fails at an endpoint's cap](service-computed-key-without-ascii-fails-at-a-cap.md)
- [A cold or starved cluster refused some requests late](starved-cluster-refuses-late.md)
- [SUM over a chain of 14 steps took over 20 s](sum-over-fourteen-steps.md)
- [Two histories each answer without the other's writes until they meet](two-histories-answer-until-they-meet.md)
- [Work that nobody could foresee is refused late](unforeseen-work-is-refused-late.md)
- [Doubles from a Virtuoso changed their value](virtuoso-doubles-change-value.md)
- [A waived store does not bring back what it alone kept of other stores](waived-store-alone-kept-anothers-change.md)
- [A load of over 100,000 new graphs holds up queries for a moment](wide-load-holds-up-queries.md)

## Not reproduced

- [Seven queries failed while a full copy was rebuilt](queries-fail-while-a-copy-is-rebuilt.md)

## Fixed

### `base/core`

- [Eight groupings at once killed all three replicas of a store](concurrent-groupings-kill-all-replicas.md)
- [Twenty INSERT DATA requests of 6 MB at once killed the gateway](concurrent-insert-data-kills-gateway.md)
- [A `--no-copy` store's data lay on a gateway's disk during a request](no-copy-data-in-gateway-scratch.md)
- [A NUL in a datatype stored another literal](nul-in-datatype-changes-literal.md)
- [Reasoning ran a gateway out of heap](reasoning-exhausts-a-gateway.md)
- [Small queries with many FROM graphs filled the heap through the result cache](result-cache-keys-kill-gateway.md)
- [A short write tore a gateway's high-water mark, and counted as saved](short-write-tears-a-gateways-mark.md)

### `base/rdf`

- [A base in SPARQL, or given to a Turtle load, was rewritten](base-is-rewritten.md)
- [The label that an answer gave for a blank node found nothing](blank-label-of-an-answer-finds-nothing.md)
- [Blank nodes were rewritten below the stated limit](blank-nodes-are-rewritten-below-the-limit.md)
- [A colon in a blank label broke answers](colon-in-blank-label-breaks-answers.md)
- [A compressed body that was cut in a header passed for whole](compressed-body-cut-in-a-header.md)
- [A cut patch was applied if another followed it in an archive](cut-patch-inside-a-zip-is-applied.md)
- [A patch that was cut after a row applied in part](cut-patch-is-applied-in-part.md)
- [The date in a zip's folder decided how its patches' dates were read](dated-folder-decides-its-patches-order.md)
- [Patches with other forms of date applied out of order](dated-patches-still-apply-out-of-order.md)
- [An archive of no bytes emptied a store](empty-archive-replaces-store.md)
- [A folder applied v1.2.1 before v1.2, and dated patches went by their day](folder-applies-a-follow-up-patch-first.md)
- [A folder's zip was skipped for another file of the same name](folder-skips-zip-with-a-namesake.md)
- [A folder with a zip loaded twice, or not at all](folder-with-a-zip-loads-twice-or-not-at-all.md)
- [IRI() failed for IRIs that the store holds](iri-function-rejects-stored-iris.md)
- [Some relative ids of JSON-LD did not resolve as in Turtle](jsonld-ids-resolve-otherwise.md)
- [Numbers in JSON literals changed](jsonld-json-literal-numbers.md)
- [Two rare, valid JSON-LD contexts were refused](jsonld-masks-refuse-valid-contexts.md)
- [The JSON-LD number 0.99999999999999999999 became 0](jsonld-numbers-truncated.md)
- [JSON-LD refused language tags that its own export wrote](jsonld-refuses-old-language-tags.md)
- [The context of a type leaked from a JSON-LD type map](jsonld-type-map-context-leaks.md)
- [A JSON-LD term that was mapped to an unknown keyword got another predicate](jsonld-unknown-keyword-mapping.md)
- [JSON with a forgotten context emptied a graph](jsonld-without-context-empties-graph.md)
- [N-Triples took any character into a label, and Turtle refused `<a[1]>`](labels-and-references-misread.md)
- [A large deleting load failed on its second attempt](large-delete-fails-beside-unrelated-writes.md)
- [A compressed `LOAD` without a length that ended between two members looked whole](load-cut-between-members.md)
- [`LOAD` committed part of a document whose server died](load-of-a-cut-unframed-document.md)
- [Loaded datatypes filled the heap of a gateway](loaded-datatypes-exhaust-gateway.md)
- [An archive from macOS was loaded beside its unpacked files](mac-zip-beside-its-files-loads-twice.md)
- [A number before a patch's date was taken into the date](number-before-a-patch-date-misordered.md)
- [Numbered patches applied as 1, 10, 11, 2](numbered-patches-apply-out-of-order.md)
- [A compressed file that was padded with zeros was called damaged](padded-gzip-called-damaged.md)
- [Patches named by a date and a time applied by their day of the month](patch-date-with-a-time-misordered.md)
- [Patches with years in their names applied out of order](patch-dates-misread.md)
- [A patch dropped a row that named another store's graph](patch-drops-a-row-for-another-store.md)
- [Some patches with two likely orders were still applied in one](patch-names-with-two-likely-orders.md)
- [A large patch got an internal error when the gateway's disk failed](patch-on-a-full-disk-gets-500.md)
- [A patch that released a prefix was refused for an unrelated graph](patch-that-releases-a-prefix-stops-a-copy.md)
- [Patches with rare forms of dates applied out of order](rare-patch-dates-misordered.md)
- [`rdf:about` on a property became an empty string](rdfxml-about-on-property.md)
- [An answer in RDF/XML could be ill-formed](rdfxml-answer-ill-formed.md)
- [RDF/XML lost the attributes after `rdf:type`](rdfxml-attributes-after-type.md)
- [Valid RDF/XML gave other triples](rdfxml-misread-forms.md)
- [A redirect to `?release=2` fetched another document](redirect-to-a-query-string.md)
- [Relative IRIs under a `urn:` or `tag:` base differed by syntax](references-under-urn-resolved-wrongly.md)
- [A ring of blank nodes was rewritten at each refresh](refresh-rewrites-symmetrical-blank-nodes.md)
- [A refresh left out a file of a zip, and said nothing](refresh-skips-files-without-notice.md)
- [A repeated patch was told that nothing was deleted](repeated-patch-gets-other-counts.md)
- [A replacement took a used predicate out of the listing](replace-drops-predicate-from-listing.md)
- [Replacing loads of long literals ended a gateway](replacing-loads-of-long-literals-kill-gateway.md)
- [With `skip-bad`, good lines beside a long one did not count](skip-bad-overlooks-long-lines.md)
- [`skip-bad` took a file with no good line from a zip](skip-bad-takes-bad-file-in-zip.md)
- [Some patches' names were taken for what they are not](some-patch-names-mislead.md)
- [Patches named in hexadecimal were reordered](sortable-patch-names-are-reordered.md)
- [Scope errors inside EXISTS, and odd relative IRIs, gave other rows](sparql-accepts-what-it-misreads.md)
- [A blank node that was stored under the escaped label of another could not be named](stored-hex-label-names-another-node.md)
- [A sound zip was refused as damaged](streamed-zip-called-damaged.md)
- [Archives, and ontologies that are no RDF, got a parser's error](tar-and-owl-files-get-wrong-advice.md)
- [A type map's context still reached inner nodes in two forms](type-map-context-still-leaks.md)
- [An upload ignored `Content-Encoding` and `charset`](upload-ignores-its-headers.md)
- [An XML entity lost its characters beyond U+FFFF](xml-entities-lose-characters.md)
- [A server's error message in XML replaced a store](xml-error-page-replaces-a-store.md)
- [A compressed file whose last members were zeros loaded in part](zeroed-compressed-file-loads-in-part.md)
- [Files of a zip were skipped without notice](zip-files-skipped-without-notice.md)
- [A damaged zip loaded in part](zip-loads-in-part.md)
- [A zip's patches changed order with the name of their folder](zip-patch-order-depends-on-its-folder.md)
- [The order of an archive's patches depended on how it was packed](zip-patch-order-depends-on-packing.md)
- [A zip's patches of one number were reordered](zipped-patches-of-one-day-are-reordered.md)

### `base/text`

- [Escaped text still had `NOT` as an operator](escaped-search-text-still-has-operators.md)
- [`ca2` no longer found "Ca²⁺"](search-misses-superscripts-typed-plainly.md)
- [A search missed a word before ™ or a footnote](search-misses-word-before-trademark-sign.md)
- [A search missed a word with a soft hyphen](search-misses-word-with-invisible-character.md)
- [`+a b OR c` lost its required word](search-or-drops-a-required-word.md)
- [A search for "Potassium chloride" gave Potassium](search-ranks-a-part-above-the-exact-name.md)
- [A wildcard beside a comma found nothing](search-wildcard-beside-comma-finds-nothing.md)
- [A wildcard found nothing where katakana meets Latin letters](search-wildcard-misses-katakana-names.md)
- [`hepatitis-b*` found hepatitis A](search-wildcard-scatters-hyphenated-name.md)
- [`a AND b OR c` dropped its last word](search-with-mixed-operators-drops-a-word.md)

### `base/wire`

- [A query that was let in starved once it had computed for half a second](admitted-query-starves-past-half-a-second.md)
- [A gateway far from the ledger refused queries while half idle](distant-ledger-taken-for-an-overload.md)
- [A burst of heavy queries gets light ones refused](heavy-burst-refuses-light-queries.md)
- [Heavy queries from the stores rested for each other's fragments](heavy-queries-rest-for-each-other.md)
- [A client's look-ups were refused while one of its scans was late](look-ups-refused-for-a-late-scan.md)
- [A run that moved to another loop forgot its wait](moved-run-forgets-its-wait.md)
- [A panel that waited for a fill was refused after nine seconds](panel-refused-late-after-waiting-for-a-fill.md)
- [Refusals on a starved loop waited for the end of its turn](refusals-wait-for-the-end-of-a-turn.md)
- [Nodes of 0.2.0 would have joined this release](releases-mix-in-one-cluster.md)
- [A query with short steps starved beside work with long ones](short-steps-starve-beside-long-ones.md)
- [A pause outside an event loop could end at once](sleep-ends-early.md)

### `engine/algebra`

- [A query could see a new graph before its commit was safe](graph-names-read-before-confirmed.md)
- [A LATERAL drew again for each row that it was joined to](lateral-draws-again-after-a-join.md)
- [rdflib's `Dataset.query` was always empty](rdflib-dataset-queries-answer-empty.md)

### `engine/functions`

- [A malformed picture made an update drop every value](bad-picture-deletes-values.md)
- [A cast was redone for every row](casts-are-redone-for-every-row.md)
- [Dates compared slowly in a join](dates-compare-slowly-in-a-join.md)
- [Seventeen function values differed from XPath's](function-values.md)
- [`?s > <iri>` ended a paging loop after its first page](order-comparison-with-an-iri.md)

### `engine/learning`

- [An analysis showed no rows for steps that matched thousands](analyze-counts-no-rows.md)
- [Each LIMIT and length of list learned its plan apart](each-limit-learns-apart.md)
- [A slow plan stayed for queries with long constants](guard-ignores-long-constants.md)
- [A burst of heavy queries beside light ones was let in, and timed out](heavy-burst-times-out.md)
- [A rare class kept a slow plan for minutes](rare-class-keeps-a-slow-plan.md)
- [Planning again kept a shape slower than its baseline](replanning-stays-slower-than-baseline.md)
- [A stopped gateway's trials kept their memory](trials-outlive-their-gateway.md)
- [An unpin succeeded and was ignored](unpin-ignored-after-restart.md)

### `engine/operators`

- [A load that never committed kept a worn copy in service](a-refused-load-hides-wear.md)
- [An analysis showed the rows of one order beside the steps of another](analyze-shows-another-order.md)
- [A cancelled write committed just after its timeout](cancel-forgotten-at-deadline.md)
- [A sort that had little room could not merge what it had written](crowded-sort-cannot-merge.md)
- [A fragment whose width is damaged makes much garbage](damaged-width-makes-garbage.md)
- [A very large `BIND` behind a join or a subquery broke the answer off](large-bind-behind-join-breaks-off.md)
- [An overloaded store gave timeouts, not refusals](overloaded-store-gives-timeouts.md)
- [A search for all paths tried every order of a region with no way out](path-search-wanders-in-dead-ends.md)
- [A preempted fragment sent a page for work that it had not done](preempted-fragment-sends-pages.md)
- [A large `BIND` on a scan filled a replica](replica-keeps-computed-terms.md)
- [A subquery chose again for each name that was searched](subquery-chooses-again-for-each-searched-name.md)
- [A text filter dropped rows of another pattern](text-filter-narrows-another-scan.md)
- [Too many paths were refused only after the whole graph was read](too-many-paths-are-refused-late.md)

### `engine/query`

- [A baseline plan across stores multiplied unrelated rows](baseline-across-stores-multiplies-unrelated-rows.md)
- [A burst of joins with a hung SERVICE passed its client's share of memory](burst-of-service-joins-passes-its-share.md)
- [Unrelated writes emptied the result cache](cache-dropped-by-unrelated-writes.md)
- [The result cache told a token what was written to a hidden store](cache-reveals-writes-to-hidden-stores.md)
- [A copy refused a large `BIND`, grouping or `DISTINCT` that the stores answer](copy-keeps-computed-terms.md)
- [A filter on either end of a triple scanned everything](filter-on-either-end-scans-everything.md)
- [The first page of a sample was short](first-page-of-a-sample-is-short.md)
- [The first page of a star across stores lost rows](first-page-of-a-star-loses-rows.md)
- [A first page of groups made every group](first-page-with-lists-groups-everything.md)
- [Other engines' text searches and hints gave an empty answer](foreign-predicates-answer-empty.md)
- [An update that read graphs' names missed one made meanwhile](graph-names-phantom.md)
- [A grouping passed the query's memory limit before it could spill](grouping-outgrows-its-limit-before-it-spills.md)
- [A join on a computed key tried every pair](join-on-computed-key-tries-every-pair.md)
- [A string compared without case if a subquery might bind its variable to a tag](lang-from-subquery-ignores-case.md)
- [A language tag compared with case if its variable had a second source](lang-in-union-heeds-case.md)
- [A very large `BIND` inside an `OPTIONAL` or a joined subquery broke the answer off](large-bind-inside-optional-breaks-off.md)
- [A LATERAL gave several rows one UUID](lateral-gives-rows-one-uuid.md)
- [A LATERAL lost the rows of a nested DISTINCT](lateral-loses-rows-of-a-nested-distinct.md)
- [A LATERAL after an OPTIONAL took two samples](lateral-samples-twice-after-an-optional.md)
- [A subquery in a LATERAL drew again for equal rows](lateral-subquery-draws-again-for-equal-rows.md)
- [A LATERAL with a draw scanned a predicate for each row](lateral-with-a-draw-scans-for-each-row.md)
- [A `LIMIT` over a path search kept every row](limit-over-a-path-search-is-ignored.md)
- [A subquery with LIMIT picked other rows for each batch](limit-subquery-run-again.md)
- [A long list was fetched again for every batch](long-list-is-fetched-for-every-batch.md)
- [An upgraded gateway sent a flag that replicas of 0.6.0 cannot read](new-gateway-breaks-old-replicas.md)
- [One link made small queries with reasoning too large](one-link-breaks-reasoning-over-a-relation-ontology.md)
- [UUID() was drawn again for each joined row](one-uuid-drawn-again.md)
- [An OPTIONAL after a UNION ran before the filters](optional-after-a-union-runs-first.md)
- [A path of no steps inside OPTIONAL lost rows](optional-path-from-absent-term.md)
- [Pages of an ordered answer missed rows that tied](ordered-pages-shift-on-ties.md)
- [A triple that two stores hold counted twice before some BINDs](overlap-counted-twice-before-bind.md)
- [Overload that was spread over many shapes gave timeouts](overload-over-many-shapes-times-out.md)
- [A path was walked once for each start](path-is-walked-from-every-start.md)
- [Other engines' pseudo-graphs matched nothing](pseudo-graphs-answer-empty.md)
- [A quick query with few cache hits was slower than its baseline](quick-results-recorded-in-vain.md)
- [A filter with RAND() ran after the join around its group](random-filter-after-the-join.md)
- [ORDER BY RAND() LIMIT n sampled the end of the data](random-sample-from-the-end.md)
- [A renamed variable hid its known value](renamed-variable-hides-its-value.md)
- [A restart trusted estimates that its run had disproved](restart-trusts-disproved-estimates.md)
- [A search in a subquery, or beside a path in `GRAPH`, failed](search-does-not-get-its-values.md)
- [A text search repeated rows during an upgrade](search-repeats-rows-amid-upgrade.md)
- [On a slow network, a node that was seldom asked made all others look slow](seldom-asked-node-makes-others-slow.md)
- [`IRI()` inside `SERVICE` ignored the base](service-base-lost.md)
- [One blank node of an endpoint became several](service-blank-nodes-split.md)
- [An endpoint that chose other rows each time was taken to have cut its answer](service-choice-taken-for-limit.md)
- [Each constant inside a SERVICE made a new shape](service-constants-make-new-shapes.md)
- [An endpoint that matched 007 to its 7, and gave back 007, was believed](service-echoes-keys.md)
- [`SERVICE` repeated rows for 7 and 007](service-equal-keys-repeat-rows.md)
- [`SERVICE` always failed at an endpoint that was being written](service-fails-beside-ordinary-writes.md)
- [The keys of a SERVICE changed its rows on Jena](service-keys-add-rows-on-jena.md)
- [Whether `SERVICE` got its keys depended on a hash](service-keys-sent-by-chance.md)
- [`SERVICE` gave rows that an endpoint which matches by value does not have](service-lookup-invents-rows.md)
- [A SERVICE join on a computed text lost names with accents at Virtuoso](service-loses-accented-computed-keys.md)
- [A `SERVICE` gave several values of `NOW` in one answer](service-now-differs-by-batch.md)
- [An endpoint that stopped at 250 rows gave a partial answer](service-odd-cap.md)
- [A SERVICE ran before the pattern that names its endpoint](service-runs-before-its-values.md)
- [Inside `EXISTS`, a search's limit meant one thing here and another in `SERVICE`](service-search-limit-inside-exists.md)
- [`SERVICE SILENT` gave a half-joined answer](service-silent-half-joined.md)
- [A join with `SERVICE` missed strings that the endpoint holds with a type](service-string-keys-miss-typed-strings.md)
- [Equal solutions of the two spellings of a string were taken for repeats](service-string-spellings-still-lose-rows.md)
- [Rival updates with a SERVICE no longer took turns](service-updates-lose-their-turn.md)
- [A `SERVICE` body with `?hindsight_key` lost rows](service-variable-collides.md)
- [The side of a join reads a hub whole](side-of-a-join-reads-a-hub.md)
- [45 slow downloads of a 15 MB SELECT killed the gateway](slow-select-readers-kill-gateway.md)
- [Two paths in a row started from every label](two-paths-start-from-every-label.md)
- [Of two long SERVICE solutions at once, one was refused](two-service-solutions-refused.md)
- [A query that was asked after each write was slower than its baseline](unused-results-slow-their-queries.md)
- [A query of 1,000 paths took over half a minute](wide-query-starts-from-everywhere.md)

### `engine/sparql`

- [A delete was refused because of a predicate in the data](delete-refused-by-stored-predicate.md)
- [An `EXISTS` in the `SELECT` of a grouping was refused for its own variables](exists-beside-grouping-refused.md)
- [Strings compared without case if LANG bound their variable elsewhere](lang-variable-ignores-case.md)
- [A LATERAL refused a remote subquery](lateral-refuses-a-remote-subquery.md)
- [A parameter beside an aggregate was refused](parameter-beside-an-aggregate-is-refused.md)
- [A parameter did not give a path's end](parameter-does-not-give-a-path-end.md)
- [A repeated pin or claim applied twice](pins-and-claims-ignore-key.md)
- [A remote path search no longer got its start](remote-path-search-loses-its-start.md)
- [With `sameAs`, a query for one graph got another's triples](same-as-answers-from-another-graph.md)
- [`SERVICE` sent another pattern](service-list-patterns.md)
- [One odd key of a SERVICE lost the rows of other keys](service-odd-key-loses-other-rows.md)
- [A small load left the planner without degrees](small-load-leaves-no-degrees.md)

### `engine/views`

- [A cheap constant's lost trial took the view from a dear one](cheap-constant-ends-a-dear-view.md)
- [`DESCRIBE` left out its parameter](describe-omits-its-parameter.md)
- [Queries that wait for a view's fill time out](fill-waiters-time-out.md)
- [Queries that waited for a view's fill became too old to refuse](fill-waiters-too-old-to-refuse.md)
- [A client's `--max-cores` held back others, and missed its background fills](limit-holds-back-others.md)
- [A write of two triples killed a gateway with views](one-rename-kills-gateway-with-views.md)
- [A parameter made `MINUS` remove every row](parameter-makes-minus-remove-every-row.md)
- [The replay of a `CLEAR NAMED` added a bad load's quads again](replayed-clear-named-adds-bad-quads.md)
- [A view drew one random number for all groups](view-draws-one-random-number-for-all-groups.md)
- [A view compared language tags with their case](view-drops-rows-of-language-filter.md)
- [Filling sixteen views killed a gateway](view-fills-kill-gateway.md)
- [A view kept the rows of a dropped graph for good](view-keeps-forgotten-predicate.md)
- [A view of a cheap aggregate stays, although it is slower than its baseline](view-slower-than-baseline.md)
- [A test of the views' guard trusted real times](view-test-trusted-real-times.md)
- [A view's upkeep timed out a quick query](view-upkeep-times-out-a-quick-query.md)

### `packaging`

- [After a kill, HAProxy closed connections with no 502](haproxy-closes-without-502.md)
- [After `add-node`, no Kubernetes manifests could be made](manifests-refuse-an-added-node.md)
- [The manifests of 1,000 nodes could not be applied](manifests-too-large-to-apply.md)
- [nginx kept using a gateway that could not reach the ledger](nginx-keeps-cut-off-gateway.md)
- [Behind nginx an applied DELETE was answered as not applied](nginx-repeat-says-not-applied.md)
- [Behind nginx a DELETE or a PUT applied twice](nginx-resends-delete-and-put.md)

### `server/cli`

- [Commands side by side gave two nodes one name](add-node-twice-at-once.md)
- [A backup that overlapped `drop-store` restored that store's graphs into the default store](backup-during-drop-store.md)
- [No backup ended beside frequent replacing loads](backup-fails-beside-replacing-loads.md)
- [`backup --follow` exited after three drops](backup-follower-exits-after-drops.md)
- [A backup's list of graphs was older than its data](backup-lists-graphs-of-an-older-version.md)
- [A backup of a standby kept keys that the standby had given up](backup-of-a-standby-keeps-freed-keys.md)
- [A restored cluster reasoned by every graph](backup-omits-the-schema-graphs.md)
- [A running backup kept its primary's first graph bases](backup-origin-goes-stale.md)
- [A growing backup never noticed changed bytes](backup-overlooks-its-own-damage.md)
- [A graph with a non-ASCII blank label made a backup useless](backup-with-accented-blank-graph.md)
- [A restore to a listed time lacked writes from before it](base-backup-dated-too-late.md)
- [A backup of one store that lacked another's names under its prefix had to be restored after that one](blind-store-backup-restores-in-one-order.md)
- [`changes --follow` went on in another cluster](change-follower-crosses-into-another-cluster.md)
- [Two idempotency keys from the command line were one](cli-idempotency-keys-collide.md)
- [A command whose output was lost exited with 0](cli-ignores-full-output.md)
- [A handshake that was cut was blamed on `--authority`](cut-handshake-blames-authority.md)
- [Reading a damaged backup kept its scratch file and memory](damaged-backup-leaks-its-rows.md)
- [A backup with a damaged manifest could never go on](damaged-manifest-ends-a-backup.md)
- [Patches with dotted numbers applied out of order](dotted-patch-names-apply-out-of-order.md)
- [A drain whose target had died could not go on with another](drain-again-ignores-on.md)
- [A mirror was forgotten while it shared nodes with its store](drain-loses-mirror-on-shared-node.md)
- [An earlier version was restored without its `--no-copy`](earlier-version-loses-its-no-copy.md)
- [An undelete that was edited kept the quads of a load that was undone afterwards](edited-undelete-keeps-an-undone-load.md)
- [The empty file of a failed export emptied a store](empty-file-replaces-store.md)
- [A promotion that failed left no cluster taking writes](failed-promotion-stops-both-sites.md)
- [The first `backup --keep` deleted a chain under a running restore](first-keep-deletes-under-a-restore.md)
- [A folder's zip files were skipped](folder-load-skips-zip-files.md)
- [A follower undid the settings that a planned move had fetched](follower-undoes-a-planned-moves-settings.md)
- [Followers of a trimmed backup kept every manifest that they had seen](followers-keep-every-deleted-base.md)
- [The JVM's warnings landed among a command's data](jvm-warnings-in-output.md)
- [On a full disk, `backup --keep` never deleted what had expired](keep-cannot-free-a-full-disk.md)
- [`backup --keep` deleted its whole window after one run with a clock that was behind](keep-deletes-history-after-a-slow-clock.md)
- [Keys' fingerprints confirmed guesses at the hidden part of a write](key-hashes-confirm-guesses-at-hidden-writes.md)
- [A keyed revocation was acknowledged on a standby, and revoked nothing](keyed-revocation-skipped-on-standby.md)
- [A repeated write applied twice after a rebuild or a restore](keys-forgotten-in-rebuild-or-restore.md)
- [`hindsight update` and the console did not say what a `LOAD` left out](load-omissions-hidden-by-update-clients.md)
- [One writer's named query stopped all backups, or the standby](named-query-stops-backups.md)
- [A restore or a standby copied a `--no-copy` store](no-copy-does-not-travel.md)
- [A standby was emptied for good when a name left a `--no-copy` store](no-copy-name-empties-the-standby-for-good.md)
- [A sound backup of a `--no-copy` store did not restore](no-copy-name-makes-a-backup-unrestorable.md)
- [A standby of 0.4.0 put an upgraded primary's `--no-copy` graphs in its default store](old-standby-exposes-no-copy-graphs.md)
- [A source that was overdue stopped every new backup](overdue-source-stops-backups.md)
- [A long command undid a `cluster set`](overlapping-commands-undo-settings.md)
- [Two restores that overlapped left the union of two versions](overlapping-restores-mix-two-versions.md)
- [A clock that was once wrong spoiled a backup's times for long after](past-clock-error-spoils-restore-to-time.md)
- [`promote` advised doing without writes when the standby only lacked a store](promote-advises-losing-writes.md)
- [An interrupted `promote` refused its own backup when it was run again](promote-again-refuses-its-own-backup.md)
- [Behind a balancer, `promote` took a paused primary for lost](promote-behind-haproxy-leaves-two-primaries.md)
- [A promotion left out intact writes, and exited with 0](promote-drops-intact-writes.md)
- [`promote` took a primary for lost after one failed request](promote-gives-up-on-a-live-primary.md)
- [`promote` took a primary that could still be reached for lost](promote-takes-a-reachable-primary-for-lost.md)
- [After a promotion or a restore, a path named another graph](promoted-standby-has-other-graph-paths.md)
- [A promoted standby called fresh data too old](promoted-standby-refuses-fresh-data.md)
- [The command line did not say that a write behind a proxy was in doubt](proxy-failure-not-explained.md)
- [One request of a reader cost other stores their rollback states](reader-ends-rollback-of-hidden-store.md)
- [A rebuild forgot the further stores of a restored key](rebuild-forgets-stores-of-restored-keys.md)
- [`(?x:a)#` began a comment under the flag `x`](regex-comments-outlive-their-group.md)
- [A release that was unpacked over the last ran a mix of their jars](release-unpacked-over-the-old-one-mixes-jars.md)
- [A removed source came back at a promotion, and deleted later writes](removed-source-wipes-a-promoted-standby.md)
- [`cluster renew` did not postpone the end](renew-does-not-postpone-the-end.md)
- [A keyed repeat of a PUT had another status than the first try](repeat-gives-other-status.md)
- [The repeat of a write that the undo runbook had replayed was refused](replayed-write-is-refused-when-repeated.md)
- [`cluster restart` took a paused node for restarted](restart-runs-ahead-of-a-slow-node.md)
- [A restore that was cut between its keys could not be finished](restore-cut-between-keys-cannot-finish.md)
- [`restore --store` deleted a graph that the repair had moved](restore-drops-repaired-graph.md)
- [A restore at a gateway of 0.4.0 failed between its data and its keys](restore-fails-at-an-old-gateway.md)
- [A restore that was cut off after its data could not be finished](restore-fails-with-data-but-no-keys.md)
- [After a restore of one store, a keyed revocation applied twice](restore-forgets-keys-of-revocations.md)
- [A restore gave up at a 429 after its upload](restore-gives-up-when-overloaded.md)
- [A restore into an emptied cluster put graphs in the wrong store](restore-into-emptied-cluster-moves-graphs.md)
- [A blank graph with a very long label made a backup impossible to restore](restore-of-long-blank-graph.md)
- [A restore that lost its answer could not be run again](restore-run-again-says-not-empty.md)
- [A restore to a time lacked that second's earlier writes](restore-to-time-omits-acknowledged-writes.md)
- [A retired primary of release 0.4.0 goes on answering with old data](retired-old-release-answers-for-good.md)
- [A retired primary answered from old data](retired-primary-answers-from-old-data.md)
- [`promote` finished while a retired primary of release 0.4.0 answered](returning-old-release-answers.md)
- [A restore could not be run again once a source had been refreshed](second-restore-fails-after-a-refresh.md)
- [Undoing a second delete brought nothing back](second-undo-restores-nothing.md)
- [Undoing a delete revived a graph whose drop an earlier repair had replayed](second-undo-revives-a-dropped-graph.md)
- [`cluster set --no-copy` took a misspelt store](set-accepts-misspelt-no-copy.md)
- [A repeated `cluster set` succeeded though no store had noted it](set-again-not-witnessed.md)
- [`cluster set` from an older folder gave withdrawn rights back](set-from-older-folder-revives-access.md)
- [Five tiny loads with `keep-labels` ended a store's kept states](small-loads-of-labels-end-kept-states.md)
- [A small restore of all stores kept no state for a rollback](small-restore-keeps-no-state.md)
- [Five writes of one triple each ended a store's state for a rollback](small-writes-end-rollback-state.md)
- [A standby kept what its primary had removed, and lost a source for good](standby-compares-with-its-followers-memory.md)
- [A standby put the graph of a store that was added again in the default store](standby-misplaces-graphs-of-readded-store.md)
- [A standby stopped at a gap in which a prefix went to another store](standby-stops-at-moved-prefix.md)
- [A standby's lost store could not be recreated, and it claimed to hold it](standby-store-cannot-be-recreated.md)
- [A standby stopped for good at a name that its primary had freed](standby-stuck-after-catching-up.md)
- [A standby stopped for good at a graph with no home, though a later base led past it](standby-stuck-at-a-graph-with-no-home.md)
- [A backup or restore of one store left out the keys from before an upgrade](store-backup-omits-old-keys.md)
- [Backups of single stores did not restore in any order](store-backups-restore-in-one-order.md)
- [A restore pushed out the newest idempotency keys](store-restore-evicts-newest-keys.md)
- [`restore --store` restored no idempotency keys](store-restore-forgets-keys.md)
- [The restore of one store failed while another was down](store-restore-needs-other-store.md)
- [After `restore --store`, a repeat was acknowledged though another store lacked the write](store-restore-swallows-shared-write.md)
- [A name that was taken under a prefix stayed in its old store on a standby](taken-name-stays-on-the-standby.md)
- [A command kept its old access token after an outage](token-file-is-ignored-after-an-outage.md)
- [Undoing two bad writes, the older first, leaves the store empty](two-undone-replacements-leave-nothing.md)
- [An undelete counted a rolled-back write if that had changed another store too](undelete-counts-a-rolled-back-write-to-two-stores.md)
- [Undoing a delete refilled a restricted graph in the default store](undelete-follows-graph-into-default-store.md)
- [An undelete brings back a load that was undone](undelete-revives-an-undone-load.md)
- [An undelete took back an edit in another store](undelete-writes-to-an-untouched-store.md)
- [`cluster init` took a host name that no client could use](underscore-in-host-name-breaks-clients.md)
- [After a rollback, undoing an earlier delete brought nothing back](undo-after-a-rollback-restores-nothing.md)
- [An undo after an upgrade silently revived a triple](undo-after-upgrade-revives-a-delete.md)
- [Undoing a delete revived graphs that later writes had dropped or replaced](undo-runbook-revives-replaced-data.md)
- [The key of an undone write counted again after a promotion or a restore](undone-key-vouches-again.md)
- [A planned move removed all named queries if the primary could not list them](unlisted-queries-are-taken-for-none.md)
- [A backup that had lost its settings, a base or its changes verified as whole](verify-passes-a-backup-that-lacks-parts.md)
- [A wildcard's patches applied 10 before 2 if anything else was listed](wildcard-patches-still-apply-10-before-2.md)

### `server/copy`

- [A borrowed copy could be older than a drop or a rebuild](borrowed-copy-misses-a-drop.md)
- [`CLEAR NAMED` rewrote the default graph of a `--no-copy` store](clear-named-rewrites-a-no-copy-store.md)
- [A later `CLEAR NAMED` spoiled the undoing of a delete](clear-named-spoils-an-undo.md)
- [A nearly full copy passed its limit by over a tenth](copy-passes-its-slack.md)
- [A copy refused a sort that the stores answer](copy-refuses-sort-that-stores-answer.md)
- [A gateway that stopped just after its first build built the copy again](copy-without-an-origin-is-not-saved.md)
- [An interrupted `drain` left one voter too many](drain-run-again-leaves-extra-voter.md)
- [A nearly full copy is dropped for small loads of new terms](full-copy-dropped-for-new-terms.md)
- [A gateway from an older folder copied a `--no-copy` store](gateway-from-older-folder-copies-no-copy-store.md)
- [With the planners down, a group that outgrew its copies had none](group-outgrows-copy-without-planners.md)
- [A load waited for serving copies past its timeout](load-waits-for-copies-past-its-timeout.md)
- [Thousands of rare predicates stopped all copies](many-rare-predicates-stop-all-copies.md)
- [A mirror had no copy once another left its node](mirror-lost-when-its-store-moves.md)
- [No copy was built while no planner had run](no-copies-without-planners.md)
- [A `--no-copy` store filled the list of graphs for good](no-copy-graphs-fill-the-list-for-good.md)
- [A `--no-copy` store's graph names and predicates lay on other stores' disks](no-copy-names-lie-on-other-disks.md)
- [A `--no-copy` store's deleted predicates filled the catalog for good](no-copy-predicates-fill-the-catalog.md)
- [Gateways cached a `--no-copy` store's data](no-copy-store-in-cache.md)
- [A rebuild threw away the copy of a store that was down](rebuild-drops-dead-stores-copy.md)
- [Changes during a waiver left nodes behind, or waited for hours](refused-change-leaves-nodes.md)
- [A late copy of a refused commit landed without its batch](refused-commit-lands-late.md)
- [A graph that is replaced regularly gets no serving copy](reloaded-graph-never-gets-a-copy.md)
- [Replacing a store that has a prefix dropped the copy of another that was down](replace-drops-dead-stores-copy.md)
- [The first `load --replace` after a replica was paused took up to half a minute](replace-waits-for-a-paused-replica.md)
- [A replacing load or a refresh waited ten seconds for a paused replica](replacement-waits-for-a-paused-lender.md)
- [A dead store's copy was lost when a store with a prefix is replaced](restart-after-replace-drops-dead-stores-copy.md)
- [A saved serving copy was resumed in a cluster that had been put back](saved-copy-outlives-a-lost-era.md)
- [A load that was slow to commit had a copy rebuilt twice](staged-load-wears-out-two-copies.md)
- [A worn copy was replaced by a peer's worn copy, again and again](worn-copy-replaced-by-worn-copy.md)

### `server/gateway`

- [`add-gateway` from an older folder chose a port that was in use](add-gateway-from-older-folder-takes-a-used-port.md)
- [On a starved loop, younger requests overtook an admitted query until it was given up](admitted-query-is-overtaken.md)
- [The alerts overlooked named queries](alerts-overlook-named-queries.md)
- [Plans and their work showed the hubs of hidden stores](analyze-reveals-hidden-hubs.md)
- [Revoking by secret wrote the live secret to the audit log](audit-log-holds-a-live-secret.md)
- [A crash lost the audit lines of acknowledged writes](audit-lost-in-a-crash.md)
- [An audit line named ten graphs, with no sign of more](audit-names-only-ten-graphs.md)
- [The audit line of a large write named the wrong graph](audit-names-wrong-graph.md)
- [A refresh's audit line named no graph](audit-of-refresh-names-no-graph.md)
- [The audit line of a store's replacement named one cleared graph of four](audit-of-replace-omits-cleared-graphs.md)
- [The audit line of a large patch omitted graphs that it deleted from](audit-omits-graphs-of-large-patch.md)
- [A 403 for an address was not audited](audit-omits-refused-service.md)
- [The audit line of a taken graph omitted the store that took it](audit-omits-the-taking-store.md)
- [`backup` gave up when its gateway was away for a moment](backup-gives-up-when-gateway-restarts.md)
- [Balancers waited a week for a machine that had died](balancers-wait-for-dead-machine.md)
- [Large updates that arrive briskly get others' long answers refused](brisk-uploads-refuse-long-answers.md)
- [Browsers got 500 where the temporary folder is mounted noexec](browser-gets-no-answer-with-noexec-tmp.md)
- [After a node was removed, the disruption budget allowed two evictions](budget-allows-two-evictions-after-node-removed.md)
- [Many readers of large updates killed the gateway](change-readers-kill-gateway.md)
- [The checker judged a gateway's first seconds back as settled](checker-takes-a-return-for-calm.md)
- [The fault checker was weaker than the manual](checker-weaker-than-manual.md)
- [Under a claimed prefix, a POST repeated across an upgrade named a graph that it had not made](claimed-repeat-names-another-graph.md)
- [One gateway's wrong clock deleted tokens](clock-ahead-deletes-tokens.md)
- [A closed gateway stayed in memory](closed-gateway-lingers.md)
- [Conditional updates time out on a cold cluster (J6)](cold-rivals-time-out.md)
- [Just after a start on a fraction of a core, requests time out (J5)](cold-start-gives-timeouts.md)
- [Ten large DESCRIBE queries at once killed the gateway](concurrent-describes-kill-gateway.md)
- [The console called an overdue store serving](console-calls-an-overdue-store-serving.md)
- [Clients showed refusals with no limit or reason](console-clients-hides-limit-and-reason.md)
- [The console's only CSV changed values unannounced](console-csv-changes-values.md)
- [The console failed on a graph whose IRIs hold a no-break space](console-graph-answer-odd-space.md)
- [The console hid what became of an update](console-hides-update-outcome.md)
- [The console's link lacked the key of an update that was just sent](console-link-lacks-newest-key.md)
- [The console applied an update again after another page had settled it](console-pages-disagree-on-an-update.md)
- [The console promised that a repeat applies once, where it could not](console-repeat-applies-twice.md)
- [The console called an applied update not applied](console-repeat-says-not-applied.md)
- [The console kept the failure of a settled update, and ran it again](console-reruns-a-settled-update.md)
- [Charts and downloads differed from their table](console-results-differ-from-the-table.md)
- [The console showed and misjudged another user's update](console-settles-another-users-update.md)
- [The console showed an old result under a new text](console-shows-old-result.md)
- [Smaller faults of the console](console-smaller-faults.md)
- [A user's text went to the next token, if the gateway had not answered at sign-in](console-text-follows-after-a-failed-sign-in.md)
- [Undo showed another user's text](console-undo-shows-another-users-text.md)
- [A CONSTRUCT answer over 16 MiB repeated triples](construct-repeats-triples.md)
- [`CONSTRUCT WHERE` with a search was empty from its second asking](construct-where-search-is-empty-once-cached.md)
- [The address of a JSON-LD context showed a source's secret](context-address-shows-a-sources-secret.md)
- [A SERVICE in a LATERAL invented a term for a blank node](correlated-service-invents-a-term.md)
- [`CREATE GRAPH` ignored `store=` for a name used before](create-graph-ignores-store.md)
- [Two `CREATE GRAPH`s of one name both succeeded](create-graph-race.md)
- [A builder that was cut off from the ledger kept every gateway without a copy](cut-off-builder-stops-all-copies.md)
- [A planner that was cut off from the ledger kept the others from placing copies](cut-off-planner-keeps-the-others-from-placing-copies.md)
- [A revocation that was cut off before its key was recorded applied again](cut-off-revocation-applies-twice.md)
- [Jena's `loadDataset` got 415 from `/sparql`](dataset-posted-to-sparql-refused.md)
- [A dead gateway's right of way delayed loads after every gateway start](dead-claim-delays-writes.md)
- [With the ledger dead, look-ups got 429](dead-ledger-gives-429.md)
- [Uploads to a silent store hold up those to healthy stores](dead-store-blocks-loads.md)
- [One long run of a shape got its short runs refused late](dear-constant-gets-cheap-runs-refused-late.md)
- [Errors about the default graph named a hidden store](default-graph-names-hidden-store.md)
- [A delete from one named graph emptied the cluster](delete-from-jena-default-graph-empties-all.md)
- [A DELETE whose body had no length dropped the whole graph](delete-with-unframed-body-drops-graph.md)
- [A deleting load left the triple in named graphs](deleting-load-leaves-named-graphs.md)
- [`DESCRIBE` on a store that may not be copied reported `cache`](describe-reports-cache.md)
- [An offer of Digest ended a working Basic login](digest-offer-ends-a-working-basic-login.md)
- [A long answer whose client reads none of its others is refused late](download-past-share-refused-late.md)
- [DROP ALL kept no state when a store's statistics were too low](drop-all-cannot-be-rolled-back.md)
- [`DROP ALL` gave up a dropped store's prefixes](drop-all-frees-dropped-prefix.md)
- [A dropped store kept its predicates, and a new store of its name got them](dropped-store-keeps-its-predicates.md)
- [A refresh never asked for RDF/XML](dump-never-asks-for-rdf-xml.md)
- [An Ed448 certificate ended HTTPS](ed448-certificate-ends-https.md)
- [A blank password was the root token](empty-root-token-opens-cluster.md)
- [`using-graph-uri=` with no value let a delete empty every store](empty-using-graph-deletes-everywhere.md)
- [An endpoint whose count was cut too was believed](endpoint-with-a-cut-count-is-believed.md)
- [A PUT to a path with an escape left the store that its name belongs to](escaped-path-leaves-its-store.md)
- [An expired token was given writes made after its end](expired-token-gets-later-writes.md)
- [An analysis counted the graphs of hidden stores](explain-counts-graphs-of-hidden-stores.md)
- [Exports of long literals killed the gateway](exports-of-long-literals-kill-gateway.md)
- [A few clients behind nginx were taken for a queue in it](few-clients-taken-for-a-proxys-queue.md)
- [A gateway's first queries counted as saved](first-queries-count-as-saved.md)
- [A folder's load gave one cause for all failed stores](folder-load-hides-unknown-outcome.md)
- [A forced start dropped all sources](forced-start-drops-sources.md)
- [A forced start ignored the gateway that it was told to go without](forced-start-ignores-the-named-gateway.md)
- [A restarted gateway could not read a version from before a forgetting](forgetting-ends-past-versions.md)
- [Forgetting predicates ran gateways out of heap](forgetting-kills-gateways.md)
- [A multipart `POST /data` of quads invented a graph](form-of-quads-invents-graph.md)
- [A form's `timeout` was ignored while its text waited for memory](form-timeout-ignored-while-waiting.md)
- [During an upgrade, a forwarded path search under `SILENT` lost its paths](forwarded-search-meets-an-old-holder.md)
- [Many sorts on a forwarding gateway ended it](forwarded-sorts-exhaust-gateway.md)
- [One client's fourth sorted download hung, and its first three were cut off](fourth-sorted-download-hangs.md)
- [After a full disk, the next audit event was glued to a cut line](full-disk-glues-audit-lines.md)
- [Behind relays, a gateway that was cut off from one store stayed ready](gateway-cut-off-from-one-store-is-ready.md)
- [Loads of long literals killed a gateway with many cores](gateway-died-amid-loads-of-long-literals.md)
- [A gateway kept running a plan that suited only another's queries](gateway-keeps-anothers-plan.md)
- [A gateway does not note the revocation of a token that was just made](gateway-misses-a-quick-revocation.md)
- [One URL named several graphs](graph-path-outside-ascii.md)
- [Overlapping PUTs both got 201, and DELETEs both 200](graph-store-existence-race.md)
- [An id was not merged if its variable also named a graph](graph-variable-unmerges-an-id.md)
- [A root token that was set by hand survived its revocation](hand-set-root-survives-a-wipe.md)
- [A provider that hung stopped every sign-in](hanging-provider-stops-sign-ins.md)
- [Behind HAProxy 2.6 a broken answer looked whole over HTTP/2](haproxy-http2-cut-answer-looks-whole.md)
- [The heavy lane let in queries that had to time out](heavy-lane-admits-what-must-time-out.md)
- [The heavy lane let in queries that could only time out](heavy-lane-misjudges-its-wait.md)
- [A rollback waited past its timeout while loads were held](held-rollback-ignores-its-timeout.md)
- [The history forgot whole named queries](history-forgets-named-queries.md)
- [The history's CPU time grew with hidden matches](history-shows-cpu-of-hidden-matches.md)
- [Three queries with a popular constant stopped every cheap query of their shape](hub-makes-cheap-lookups-heavy.md)
- [A hung pod without a gateway passed its probes](hung-pod-passes-its-probes.md)
- [Queries that waited for a hung SERVICE killed the gateway](hung-service-kills-gateway.md)
- [A SERVICE endpoint that hung stopped every other client's queries](hung-service-stops-look-ups.md)
- [Requests whose clients had gone counted as work to come](hung-up-crowd-counts-as-work.md)
- [About a thousand idle connections exhausted a gateway's heap](idle-connections-exhaust-gateway.md)
- [An idle gateway ignored loads, and was slow to catch up](idle-gateway-ignores-loads.md)
- [An idle gateway followed a withdrawn policy](idle-gateway-keeps-old-policy.md)
- [An idle gateway could not read the version before a `DROP ALL`](idle-gateway-loses-version-at-drop-all.md)
- [The test of a jump sent its load to the gateway that was cut off](jump-test-starves-its-healthy-gateway.md)
- [`--keep-made` undid a concurrent revocation](keep-made-revives-tokens.md)
- [With tokens, the keys that a rebuild kept could never be used](keys-end-with-tokens.md)
- [A lagging member made a restart wait for every gateway](lagging-member-makes-a-restart-wait.md)
- [A large change gave unchanged blank nodes new labels](large-change-rewrites-unchanged-blank-nodes.md)
- [A large PUT to an existing graph gives its store 4 s, not 60](large-put-gives-up-early.md)
- [A large request that finds no memory for ten seconds is refused late](large-request-refused-late.md)
- [A limited token could tell that a hidden store was dropped](large-writes-to-hidden-stores-show.md)
- [An update that lost 30 times got 503](lasting-conflict-gets-503.md)
- [A header with an alias broke an old gateway's listing](level-3-query-breaks-old-gateways.md)
- [Two linked ids in one query repeated rows](linked-ids-repeat-rows.md)
- [A load into a new store made another gateway log an error](load-into-new-store-logs-internal-error.md)
- [A store's writer could not load quads into its own graphs](load-of-own-graph-refused.md)
- [An idle gateway refused its only client](lone-client-refused.md)
- [A lone query on an idle gateway got 429](lone-query-gets-429.md)
- [A long update's second attempt held up small updates of other data](long-rerun-stops-unrelated-updates.md)
- [A text of megabytes got its 429 after it had been sent](long-text-refused-late.md)
- [A flood of long query texts gets some of others' look-ups refused](long-texts-crowd-out-lookups.md)
- [Long work held an event loop for a second (J9)](long-work-holds-loop.md)
- [After longer queries, a slowed burst of shorter ones is refused though it would end in time](longer-history-refuses-shorter-burst.md)
- [A lost store got another store's writes refused](lost-store-gets-anothers-writes-refused.md)
- [Writes to a store that had just gone got 429](lost-store-gives-429.md)
- [Thousands of graph operations in one update took quadratic time](many-graph-operations-quadratic.md)
- [Requests that waited for memory timed out, while later ones were answered](memory-waiters-time-out.md)
- [`missed-by` confirmed guesses at hidden deletes](missed-by-confirms-guesses-at-hidden-deletes.md)
- [A misspelt `--schema` was accepted](misspelt-schema-is-accepted.md)
- [A dump that had moved behind a login was read as a stranger](moved-dump-behind-a-login-is-read-as-a-stranger.md)
- [A form with no file emptied a graph or a store](multipart-without-file-empties-graph.md)
- [Named queries ran a gateway out of heap](named-queries-exhaust-a-gateway.md)
- [A named query's header was misread, or passed over](named-query-header-is-misread.md)
- [The medication review found no interactions for `drugs=A,B`](named-query-takes-a-list-for-one-id.md)
- [A text search in a nested `OPTIONAL` got 400](nested-search-no-longer-gets-its-words.md)
- [Queries were answered without a store that was never refreshed](never-refreshed-source-answers-empty.md)
- [A new gateway took a root token that had been replaced](new-gateway-takes-replaced-root-token.md)
- [A gateway preferred its own older keys to the ledger's](new-sign-on-key-refused-in-outage.md)
- [A provider's new key was refused unless it had a new name](new-sign-on-key-refused.md)
- [A request waited, uncounted, behind one that had been answered](next-request-waits-behind-an-answered-one.md)
- [Balancers had tighter limits than gateways](nginx-cuts-paused-transfers.md)
- [nginx waited a week for a paused gateway](nginx-waits-a-week-for-a-paused-gateway.md)
- [Texts that 0.4.0 left in a browser went to the next user](old-console-texts-go-to-the-next-user.md)
- [An idempotency key from before 0.3.0 ends with its token](old-keys-end-with-their-token.md)
- [A revoked token came back with an old ledger](old-ledger-revives-token.md)
- [A query too old to refuse waited for memory in a heavy place](old-query-waits-for-memory.md)
- [Tokens of the first release shared the root token's idempotency keys](old-tokens-share-keys.md)
- [One default spoilt the whole OpenAPI document](one-default-spoils-the-openapi-document.md)
- [Numbers that the OpenAPI document gave were refused](openapi-numbers-are-refused.md)
- [Small clears during an outage ended a store's states for a rollback](outage-ends-rollback-states.md)
- [A client whose queries were refused had its writes refused too](own-queries-get-writes-refused.md)
- [A few xz or zstd files at once exhausted a gateway's memory](packed-files-exhaust-gateway.md)
- [A page could not read the era](pages-cannot-read-the-era.md)
- [A partial answer with status 206 was not paged](partial-answer-with-206-is-not-paged.md)
- [A patch failed with "version is gone" when another store was dropped](patch-beside-a-drop-fails.md)
- [A path search ignored an address, a `VALUES` or a `FILTER`](path-search-ignores-what-is-written-in-it.md)
- [A paused store gave 504 or 429](paused-store-gives-504.md)
- [A pending revocation spared the root token's running requests](pending-revocation-spares-roots-requests.md)
- [`POST /data?format=nq` invented a graph](post-of-quads-invents-graph.md)
- [Behind a balancer, a DELETE whose body had no length dropped the whole graph](proxied-delete-drops-whole-graph.md)
- [Loads of quads for a silent store hold up uploads to the first store](quad-loads-wait-in-first-stores-lane.md)
- [Plain queries failed with `VERSION_GONE` on full disks](query-fails-when-its-snapshot-is-gone.md)
- [A quiet gateway refused one of two quick updates](quiet-gateway-refuses-second-update.md)
- [RDF4J could not read a literal with a form feed](rdf4j-gets-406-for-a-form-feed.md)
- [Reads ignored parameters that asked for another answer](read-parameters-ignored.md)
- [A token that was cut down to reading cannot settle its update](reader-cannot-settle-its-update.md)
- [A reader erased a gateway's audit log in 40 seconds](reader-erases-the-audit-log.md)
- [A rebuild just after the start left a gateway's own root token](rebuild-misses-starting-gateways-root.md)
- [A later rebuild brought back the revoked token of an interrupted one](rebuild-revives-kept-token.md)
- [A rebuild revived a revoked root token](rebuild-revives-root-token.md)
- [A redirect to a folder renamed relative IRIs](redirect-to-a-folder-renames-relative-iris.md)
- [A redirected dump had no known format](redirected-dump-has-no-known-format.md)
- [A source that had moved was read as a stranger](redirected-endpoint-is-read-as-a-stranger.md)
- [A refresh committed after its token was revoked](refresh-commits-for-a-revoked-token.md)
- [A failed refresh put a --no-copy store's data on gateways](refresh-error-puts-no-copy-data-on-gateways.md)
- [On a cold or starved gateway, a 429 took over a second](refusals-take-over-a-second.md)
- [Requests that came during a stall were refused after it](refused-after-a-stall.md)
- [A few functions differed from XPath](regex-and-number-oddities.md)
- [Slow REGEX queries never counted as heavy](regex-queries-bypass-heavy-lane.md)
- [A relay that missed one shard made sound gateways unready](relay-that-misses-one-shard-makes-gateways-unready.md)
- [A remote search was asked without its words, and its empty answer stood for all rows](remote-search-loses-its-words.md)
- [Two `remove-node` commands removed every gateway](remove-both-gateways-at-once.md)
- [`renew` put a replaced root token back](renew-rewrites-root-token.md)
- [A keyed repeat was audited as a write that never happened](repeat-is-audited-as-another-write.md)
- [A repeated POST named a graph that it had not made](repeat-names-another-graph.md)
- [A repeat of an applied load was told that it was not applied](repeat-of-applied-load-fails.md)
- [`replace` forgot the zone and the ports](replace-forgets-zone.md)
- [A replacing load joined a file's blank node to another graph](replace-keeps-a-shared-blank-node.md)
- [A warm-up filled the audit log with refusals](replays-are-audited-as-refusals.md)
- [A resent `source set` brought back a removed source](resent-source-set-deletes-later-writes.md)
- [`cluster restart` stopped the last running gateway](restart-stops-the-last-gateway.md)
- [A retired primary acknowledged named queries](retired-primary-acknowledges-named-queries.md)
- [A returning gateway made a fresh source too old](returning-gateway-makes-source-too-old.md)
- [A revocation that was repeated until it gave 404 came undone](revocation-404-not-witnessed.md)
- [A revocation missed the tokens of a maker that had ended with keep-made](revocation-misses-tokens-of-an-ended-maker.md)
- [Revoking root left other gateways' root tokens](revoke-root-misses-other-gateways.md)
- [A revoked plan came back with new counts, and leases crossed unlike gateways](revoked-plan-put-back.md)
- [A revoked token's running update committed after the revocation](revoked-token-finishes-its-update.md)
- [A revoked token read `/metrics` while the ledger was down](revoked-token-reads-metrics.md)
- [An update that had lost twice held back large writes to every store](right-of-way-holds-other-stores-loads.md)
- [A revoked root token worked on a gateway with an empty folder](root-of-wiped-gateway-survives.md)
- [Revoking root with every store down revoked nothing](root-revoked-with-stores-down.md)
- [A route needed no right unless its handler asked for one](route-without-a-right.md)
- [After a salvage, a keyed update that had matched nothing ran again](salvage-forgets-keys-of-idle-updates.md)
- [The warm-up sample kept queries that could quote a `--no-copy` store](sample-keeps-queries-that-quote-a-no-copy-store.md)
- [`SAMPLE(LANG(?l))` compared with case](sampled-tag-heeds-case.md)
- [A query failed with "unknown kind of term"](scouts-keep-forgotten-ids.md)
- [A predicate that was listed twice gave each match twice](search-repeats-rows-for-repeated-predicate.md)
- [The token of an earlier release's rebuild lost its keys at the next rebuild](second-rebuild-drops-admins-keys.md)
- [A join on computed text with an accent failed at an endpoint that caps its answers](service-accented-computed-key-fails-at-a-cap.md)
- [`SERVICE` accepted malformed answers](service-bad-answer-accepted.md)
- [One endpoint's malformed language tag dropped another's matches](service-bad-tag-spoils-keys.md)
- [A burst of SERVICE queries on an idle gateway is partly refused](service-burst-refused.md)
- [An endpoint that grew past its limit passed for whole](service-counted-before-a-load-passes-a-cut.md)
- [An endpoint's default limit passed for growth](service-default-limit-beside-a-load-passes.md)
- [An endpoint's default limit passed for its whole answer](service-default-limit-passes-for-whole.md)
- [SERVICE lent a source's password to its store's readers](service-lends-a-sources-password.md)
- [`SERVICE` failed on a healthy HTTP/1.0 endpoint](service-reuses-a-closed-connection.md)
- [Long SERVICE solutions at once ended a gateway](service-solutions-exhaust-gateway.md)
- [A long answer to a string key ended the gateway](service-string-key-exhausts-gateway.md)
- [A join with Virtuoso lost the rows of tagged strings, booleans and unbound variables](service-to-virtuoso-loses-tagged-keys.md)
- [A link to a shape that only another gateway had run gave 404](shape-of-another-gateway-gives-404.md)
- [A short body that came after its head queued before it was judged](short-body-in-pieces-queues.md)
- [A gateway that started while the provider was down refused its users](sign-on-keys-lost-in-outage.md)
- [Sign-on took a token with an empty subject](sign-on-takes-empty-subject.md)
- [A signed-on writer could not finish a long load](signed-on-writer-cannot-finish-a-long-load.md)
- [A signed redirect renamed a dump's resources](signed-redirect-renames-a-dumps-resources.md)
- [A silent gateway counted as a holder of a copy](silent-gateway-counts-as-holder.md)
- [Slow downloads of a CONSTRUCT answer killed the gateway](slow-construct-readers-kill-gateway.md)
- [Queries timed out, and were not refused, when relays or commits fell behind (J4)](slow-ledger-gives-timeouts.md)
- [One client's slow downloads made a gateway refuse everybody](slow-readers-fill-light-lane.md)
- [Six slow downloads made others' large queries time out](slow-readers-starve-large-queries.md)
- [Two slowly sent updates got others' long answers refused](slow-uploads-refuse-long-answers.md)
- [A slowdown was missed if the later calls went to another gateway](slowdown-is-missed-on-another-gateway.md)
- [A slowdown of a query with reasoning was missed](slowdown-with-reasoning-is-missed.md)
- [A small load gives its store seconds, not a load's minute](small-upload-gives-up-early.md)
- [A sort took the heavy lane's refusal for a lack of memory, and ran on in no lane](sort-swallows-heavy-refusal.md)
- [A sort waits until its deadline for memory that unread answers hold](sort-waits-for-unread-answers.md)
- [A source was not taken over among many gateways](source-is-not-taken-over-among-many-gateways.md)
- [A source's secret was shown after a redirect](source-secret-shown-after-a-redirect.md)
- [A stalled audit disk raised no alert, and a restart lost its lines without trace](stalled-audit-disk-loses-lines-unnoticed.md)
- [Stalled downloads made an idle gateway refuse all answers over 1 MiB](stalled-downloads-refuse-others.md)
- [One client's stalled downloads could take a gateway's whole account](stalled-downloads-take-all-memory.md)
- [A star in two stores was joined at the gateway](star-in-two-stores-is-joined-at-the-gateway.md)
- [A starved gateway refused its only client](starved-gateway-refuses-a-lone-client.md)
- [A new or starved gateway let in ten seconds of work](starved-loop-lets-in-too-much.md)
- [Data sent with `store=secret` went to a dropped graph's former store](store-parameter-ignored-for-dropped-graph.md)
- [A stored query with `list: yes` stopped answering](stored-named-query-breaks-in-upgrade.md)
- [A token that was stored was called not applied](stored-token-called-not-applied.md)
- [A dump with tabs was taken for a Virtuoso](tabbed-dump-is-taken-for-a-virtuoso.md)
- [`--table-memory` ended the way back to 0.5.0](table-memory-bars-going-back.md)
- [A tag ignored the order of a subquery](tag-ignores-order-of-a-subquery.md)
- [Calls that timed out hid a slowdown](timed-out-calls-hide-a-slowdown.md)
- [No alert fired while half of all queries timed out](timeouts-raise-no-alert.md)
- [The half-close of TLS cancelled nothing](tls-half-close-cancels-nothing.md)
- [A token named like a secret hid its user in the audit log](token-name-hides-its-user-in-the-audit.md)
- [A token could not be stopped while most stores were down](token-outlives-a-refused-revocation.md)
- [A repeated revocation ended the successor too](token-requests-ignore-idempotency-key.md)
- [Two rebuilds at once could both fail, or print a token that did not work](two-rebuilds-at-once.md)
- [Two restores at once could lose a `--no-copy` store](two-restores-lose-no-copy.md)
- [Undoing a delete revived a graph that was dropped before the upgrade](undelete-revives-graph-dropped-before-upgrade.md)
- [An undo revived a triple that a later template had deleted](undo-revives-what-a-pattern-deleted.md)
- [Undoing a `DROP ALL` put a restricted store's graphs in the default store](undo-runbook-moves-graphs-to-default-store.md)
- [One message said both "not applied" and "may have been applied"](unknown-outcome-says-not-applied.md)
- [Quads for a dead store hold up other uploads that name no store](unnamed-uploads-share-one-lane.md)
- [Answers that nobody read took all of a gateway's direct memory](unread-answers-exhaust-direct-memory.md)
- [An update with no length got a version, and did nothing](update-without-length-acknowledged.md)
- [Values that were sent along changed what a remote search found](values-steer-a-remote-search.md)
- [A Virtuoso with a password could not be followed](virtuoso-with-a-password-cannot-be-followed.md)
- [A Virtuoso with twin strings could not be followed](virtuoso-with-twin-strings-cannot-be-followed.md)
- [On full cores, a waiter's 429 took over a second](waiters-refused-late-on-full-cores.md)
- [A large form that had to wait was refused, for a failure of a sound disk](waiting-form-loses-its-text.md)
- [Waiting panels got 429 behind the supplied balancers](waiting-panels-get-429-behind-the-balancer.md)
- [A waiting read could not be renewed or cancelled](waiting-read-cannot-be-renewed.md)
- [A waiting read kept the headers and the memory of each run](waiting-read-keeps-what-each-run-took.md)
- [A waiting read slept through a write, or through the passing of time](waiting-read-misses-a-change.md)
- [Long texts that waited for a store stopped everyone's long texts](waiting-texts-stop-other-texts.md)
- [A token worked again if only a waived store had noted its revocation](waiver-revives-token.md)
- [Forty paths, or 450 aggregates, killed a gateway](wide-queries-kill-gateway.md)
- [A gateway that lost its folder shows metrics to its revoked root token while the ledger is down](wiped-gateway-shows-metrics-to-revoked-root.md)
- [Deletes ignored `store`, `using-graph-uri` and `delete`](write-parameters-not-heeded.md)
- [Writes were refused while only queries overloaded the gateway](writes-refused-at-peak-query-load.md)
- [A written `<hindsight:l:0>` became a parameter's value](written-placeholder-becomes-a-value.md)
- [One gateway's wrong clock spoiled the stored sign-on keys](wrong-clock-spoils-sign-on-keys.md)
- [A zip with example queries was refused](zip-with-example-queries-is-refused.md)
- [The manual misdescribed how times without a zone compare](zoneless-time-compares.md)

### `server/node`

- [Added gateways formed no group](added-gateways-form-no-group.md)
- [Added gateways stopped the stores' tables](added-gateways-stop-store-tables.md)
- [The disruption budget counted a pod whose disk was full](budget-counts-pod-with-a-full-disk.md)
- [A certificate that was unreadable for a moment was never served](certificate-not-read-after-its-owner-is-mended.md)
- [No copy was placed after most gateways were removed](no-copy-is-placed-after-gateways-are-removed.md)
- [`promote` overlooked an added gateway](promote-overlooks-added-gateway.md)
- [A stopped node lost its roles](stopped-node-loses-its-roles.md)

### `store/catalog`

- [An acknowledged `DROP GRAPH` dropped nothing](drop-graph-after-store-readded.md)
- [Dropping a large graph kept no state](dropped-graph-cannot-be-rolled-back.md)
- [A delete of nothing gave the graph's name to the deleter's store](empty-delete-claims-graph-name.md)
- [A load that failed at its commit kept names beyond 9 MiB](failed-load-keeps-names.md)
- [A stray that the repair left was in two stores](leftover-stray-answers-differ.md)
- [Automatic sharding moved a `--no-copy` store to another store's node](no-copy-store-is-moved-to-other-nodes.md)
- [A read of an earlier version showed a hidden store's triples](past-version-shows-hidden-stores.md)
- [A refused load gave 6,000 graphs a home](refused-load-gives-graphs-homes.md)
- [A new graph went to the store that had just given up its prefix](released-prefix-misplaces-graph.md)
- [A released prefix still refused writes](released-prefix-refuses-writes.md)
- [Replacing a store left its graphs without a home](replace-loses-graph-homes.md)
- [Restoring store by store failed, since the first claimed the second's graph](restore-store-by-store-refused.md)
- [A rollback gave up a prefix that was in use](rollback-gives-up-used-prefix.md)
- [A rollback silently renamed a graph whose name another store had taken](rollback-renames-a-taken-graph.md)
- [`split` ended every rollback state](split-ends-rollback-states.md)
- [A store that gave a stray back could not be rolled back to before that](stray-repair-ends-rollback.md)
- [The repair of stray graphs took the home of healthy ones](stray-repair-unlists-other-graphs.md)
- [A rollback that was not applied had claimed a prefix](unapplied-rollback-claims-prefixes.md)
- [An update conflicted with, and stalled, writes to a store that it could not read](update-stalls-writes-to-hidden-stores.md)
- [Nothing was served while stray graphs could not be repaired](waiver-stops-upgraded-cluster.md)
- [An upsert into thousands of new graphs conflicted with itself](wide-write-conflicts-with-itself.md)
- [A write just after an upgrade was undone by the repair of stray graphs](writes-before-stray-repair-undone.md)

### `store/compact`

- [A serving copy came late, or fell behind, on a saturated gateway](copy-falls-behind-on-busy-gateway.md)
- [DISTINCT timed out a quick OPTIONAL](distinct-times-out-a-quick-optional.md)
- [A gateway was killed for memory in its first build of a copy (J3)](first-build-kills-gateway.md)
- [Helpers left a shared build at the first table that ended](helpers-left-every-shared-build.md)
- [A few longer names among numbered ones made a rebuilt copy an eighth larger](longer-names-inflate-a-copy.md)
- [A search's time told how common its words are in hidden stores](search-time-tells-of-hidden-words.md)
- [Searches were slow or refused for two minutes after a restart](text-indexes-are-not-saved.md)

### `store/ledger`

- [`add-node` from an older folder took the name of a node that served](add-node-from-older-folder-evicts-a-node.md)
- [No cold start heeded the note of a store being added](add-store-note-is-never-heeded.md)
- [A forced start did not ask an added gateway what it had seen](added-gateway-is-not-asked-for-its-mark.md)
- [An old ledger serves without a store that was added while the others were down](added-store-missing-from-answers.md)
- [`CLEAR ALL` missed a graph whose name its store had just taken](clear-all-misses-a-taken-graph.md)
- [An old ledger gives out a version that its roll call did not hear of](cold-start-gives-an-unheard-version-again.md)
- [A load that claimed its prefix ahead of a rival kept it if it failed](contested-load-keeps-its-prefix.md)
- [A gateway that is cut off from the ledger lets its first queries wait](cut-off-gateway-lets-queries-wait.md)
- [One damaged byte in the leader's log kept a follower out](damaged-leader-log-blocks-a-follower.md)
- [A node whose three relays died failed reads, although it could reach the members](dead-relays-fail-reads.md)
- [A keeper on a disk from before a wipe stopped its store, or the ledger](disk-from-before-a-wipe-stops-the-store.md)
- [A drop that only a waived store had noted was undone for good](drop-known-to-waived-store-is-undone.md)
- [A store whose drop was lost with the ledger takes writes that a rebuild drops](dropped-store-takes-writes-in-a-waiver.md)
- [The node of a waived and dropped store gave a rebuild the lost history's layout](dropped-waived-node-misleads-rebuild.md)
- [A ledger that looked new gave `STORE_UNREACHABLE` and named no store](empty-ledger-names-no-store.md)
- [Undoing two loads brings back a deleted triple](empty-replay-revives-a-delete.md)
- [A replica on an empty folder vouched for an old ledger](empty-replica-confirms-old-ledger.md)
- [A waiting ledger told stores' names to anyone](errors-name-hidden-store.md)
- [The fault checker did not expect an excused keeper to fence its stores](excused-keeper-fences-heard-stores.md)
- [Each failed start of a ledger member leaked 16 MB](failed-ledger-start-leaks.md)
- [A fifth member mixed its log with one that four had begun without it](fifth-member-mixes-its-log.md)
- [A forced start counted an empty keeper as a witness](forced-start-trusts-an-empty-node.md)
- [A full disk emptied `raft-meta`, and intact ledgers were set aside](full-disk-empties-the-ledgers-vote-file.md)
- [A gateway that reached one member ignored its relay](gateway-that-reaches-one-member-ignores-its-relay.md)
- [A ledger lost just after an emptying could leave one graph name in two stores](graph-in-two-stores-after-emptying.md)
- [The rule for a late keeper applied beside nodes of 0.4.0](late-keeper-rule-had-no-level.md)
- [A keeper that returned with a higher era stopped the ledger, and its write was not salvaged](late-keeper-with-a-higher-era.md)
- [A change of the layout during a waiver made the next rebuild drop acknowledged writes](layout-change-in-waiver-loses-writes.md)
- [With no leader a write took six seconds to fail](leaderless-writes-wait.md)
- [After an election on a full disk, the ledger never had a leader again](ledger-never-elects-after-a-full-disk.md)
- [A folder that a forced start had left behind held up the next restart](left-behind-mirror-blocks-a-restart.md)
- [A clear kept no state for what was loaded just before its commit](load-before-clear-not-counted.md)
- [An Error in Ratis' log worker stopped a member for good](log-worker-error-stops-member.md)
- [A lost ledger did not say that its keepers had moved](lost-ledger-hides-that-keepers-moved.md)
- [An empty ledger served, and intact replicas deleted their data](lost-ledger-serves-empty-after-drain.md)
- [A member that missed a rebuild brought the old Raft history back](member-returns-after-rebuild.md)
- [After two forced starts, neither history could be chosen](neither-history-can-be-chosen.md)
- [No leader was elected while all members' disks were slow](no-election-on-slow-disks.md)
- [An old ledger reused versions under a running gateway](old-ledger-reuses-versions.md)
- [An old ledger undid `cluster set`](old-ledger-reverts-settings.md)
- [A ledger member that was replaced while cut off gave old answers](one-replaced-member-answers-stale.md)
- [`ledger-override` failed though the members had resumed](override-fails-though-it-worked.md)
- [Overlapping first writes to one path, in two spellings, made two graphs](path-spellings-race.md)
- [Faults of Ratis that were read in its source](ratis-leads.md)
- [/ready came and went while the ledger's disks were very slow](ready-flaps-with-slow-ledger-disks.md)
- [A ready keeper had no log, and a plain restart never served](ready-keeper-has-no-log.md)
- [`/ready` stays 200 while all the ledger's disks are frozen](ready-with-frozen-ledger-disks.md)
- [A rebuild could not finish with many graphs under one site](rebuild-fails-on-claimed-prefixes.md)
- [A rebuild forgot claimed prefixes](rebuild-forgets-claimed-prefix.md)
- [A rebuild undid an acknowledged update](rebuild-undoes-acknowledged-update.md)
- [A write that was answered `WRITE_NOT_APPLIED` could apply](refused-write-applies-after-forced-start.md)
- [A repeat of a keyed write could stay unknown after a split](repeat-asks-a-split-shard.md)
- [Replacing a store conflicted with new graphs in another](replace-conflicts-with-other-store.md)
- [A lost write that was sent again got 200, and nothing was written](resent-write-ignored-after-store-is-recreated.md)
- [A respelt key applied twice across the end of an upgrade](respelt-key-applies-twice-across-finish.md)
- [A restore forgot up to 250,000 idempotency keys that the backup had](restore-forgets-remembered-keys.md)
- [A store that took the id of a lost branch's store was fenced](reused-store-id-fences-a-new-store.md)
- [After a rebuild, a rollback did not claim its graphs' prefix again](rollback-after-rebuild-gives-up-prefix.md)
- [After a rebuild, a rollback emptied a store that had been added again](rollback-empties-readded-store.md)
- [A salvage did not wait for the log of a node that is a keeper only in the lost branch](salvage-misses-an-heirs-log.md)
- [A slow ledger turned the refusal of a used key into an unknown outcome](slow-ledger-makes-a-refusal-unknown.md)
- [A ledger member with 512 MB can run out of heap](small-member-runs-out-of-heap.md)
- [A clear keeps no state for what several small writes add just before its commit](small-writes-before-clear-not-counted.md)
- [The halves of a split missed commits that a rebuild finished](split-misses-restored-commits.md)
- [Undoing a delete revived what a later write meant to remove, but did not find](undo-revives-what-a-later-write-did-not-find.md)
- [A keeper forgot its promise and fences if it could not open its notes](unreadable-notes-taken-for-damage.md)
- [Writes to other graphs made an update fail all its attempts](unrelated-writes-starve-update.md)
- [The upgrade from 0.3.0 did not notice a ledger that had lost only a revocation](upgrade-misses-a-lost-revocation.md)
- [An upgrade replayed refused commands under new rules](upgrade-replays-refused-commands.md)
- [The upgrade test failed now and then on a refusal that was right](upgrade-test-meets-a-right-refusal.md)
- [An upgrade from 0.3.0 waited for a node that had been removed](upgrade-waits-for-a-drained-node.md)
- [A UUID of version 7 was dated in only one spelling](uuid-spellings-are-undated.md)
- [A waiting ledger gave STORE_UNREACHABLE with no store's name](waiting-ledger-blames-unnamed-store.md)
- [A waived store was skipped on an old proof](waive-answers-stale.md)
- [What only a waived store had noted was lost in a rebuild](waived-store-alone-noted-a-claim.md)
- [An unacknowledged write that only a waived store had proved is dropped, though a query saw it](waived-store-alone-proved-a-write.md)
- [A waiver's message advised dropping the default store](waiver-advises-impossible-drop.md)
- [A waived store came back without a write whose key the rebuild had kept](waiver-ends-without-a-proven-write.md)
- [A commit of very many new graphs held a ledger member's event loop](wide-commit-holds-the-ledger.md)
- [A load of very many graphs could not commit beside a steady rival](wide-load-starves-beside-new-graphs.md)
- [Nodes that reached only the ledger's followers could not write](writes-stop-while-cut-from-the-leader.md)
- [Without the ledger's majority, a write waited twelve seconds](writes-wait-for-dead-ledger.md)

### `store/replica`

- [A write was acknowledged because its replicas had passed its version](ack-by-a-later-commit.md)
- [`add-replica` waited for a replica that had been dropped](add-replica-waits-for-a-dropped-replica.md)
- [In a locale with its own digits, replicas overlooked their logs](arabic-locale-hides-replica-logs.md)
- [A busy replica was taken for gone](busy-replica-taken-for-gone.md)
- [Writes got 503 from stores whose replicas were only short of CPU](busy-voters-taken-for-dead.md)
- [Four cancelled rollbacks made a shard refuse the next for two minutes](cancelled-rollbacks-block-the-next.md)
- [Readers of changes with long literals killed every node](change-readers-of-long-literals-kill-all-nodes.md)
- [A clock that was a week ahead deleted every kept state](clock-ahead-deletes-kept-states.md)
- [A crash just after a split deleted the store's changes](crash-after-split-drops-change-history.md)
- [One damaged rollback state spread to every replica](damaged-kept-state-spreads.md)
- [A load's folder of changes could lose a file unnoticed](deleted-change-file-goes-unnoticed.md)
- [A node that was deleting split shards opened new halves late](deleting-shards-delays-halves.md)
- [A store could keep the wrong write where a version was given twice](discard-keeps-a-version-given-twice.md)
- [`salvage --discard` is refused after a late keeper](discard-refused-after-late-keeper.md)
- [A replica on a disk from before a wipe answered wrongly](disk-from-before-a-wipe-answers-wrongly.md)
- [A drain that was run again left two voters](drain-again-leaves-two-voters.md)
- [`drain` and `remove-node` stopped the only node with the changes](drain-and-remove-drop-change-history.md)
- [`drain` deleted mirrors and read-only replicas](drain-drops-mirrors.md)
- [One crash of the source during a drain ends the states kept for a rollback](drain-loses-kept-states.md)
- [`drop-replica` deleted the last live copy](drop-replica-deletes-last-live-copy.md)
- [A store that was dropped and added again in a lost history lost its writes](dropped-and-readded-in-lost-history.md)
- [A replica left out of a rebuild could return with a dropped commit](dropped-commit-returns-with-replica.md)
- [A store whose replicas had all lost their disks could not be brought back](emptied-store-cannot-come-back.md)
- [An excused node's return stopped a store for a write that nobody was told of](excused-node-stops-a-serving-store.md)
- [Fixes that were written for 0.5.0 would have broken the upgrade from it](fixes-lacked-their-level.md)
- [A forced start ignored a replica that was ahead of its log](forced-start-ignores-a-replica-that-is-ahead.md)
- [A forced start overlooked replicas that were ahead in shards which it did not know](forced-start-overlooks-split-replicas.md)
- [A nearly full disk ends the states kept for a rollback](full-disk-ends-kept-states.md)
- [Going back to 0.4.0 deleted changes that were minutes old](going-back-deletes-fresh-changes.md)
- [A held write is torn if its shard's disks are replaced during the waiver](held-write-is-lost-with-its-disks.md)
- [Two unacknowledged writes may change places in a waiver](held-write-passes-a-later-one.md)
- [Changes and rollback states ended early, even when they were small or the disk had room](history-ends-while-the-disk-has-room.md)
- [Loading one file again and again pushed out the state before a bad load](idle-reloads-push-out-rollback-state.md)
- [An interrupted `add-store` blocked every later cold start that lacked a replica](interrupted-add-store-blocks-cold-starts.md)
- [Writes to a lagging shard commit, and get an unknown outcome](lagging-shard-gives-unknown-outcomes.md)
- [A filling disk dropped changes that a backup needed, with no warning](large-history-gives-way-to-writes.md)
- [A shard that filled 44% of its disk could not be split](large-shard-cannot-be-split.md)
- [A late replica that found its store fenced fences it again after a discard](late-replica-fences-again-after-a-discard.md)
- [A late replica that keeps no log stopped the ledger](late-replica-holds-up-a-cold-start.md)
- [A replica that was ahead of the ledger joined once the versions passed its own](late-replica-joins-with-other-writes.md)
- [A late replica's lost writes were not saved once its shard had split or moved](late-replica-of-a-split-shard.md)
- [A late record of a load kept a replica's log from being trimmed](late-staged-record-keeps-the-log.md)
- [A write that only a left-out replica had applied ended up torn, doubled or out of order](left-out-replica-misleads-a-rebuild.md)
- [A running load failed once its shard's nodes had been drained](load-fails-after-drain.md)
- [A load gave its store ten seconds, not sixty](load-gives-up-early.md)
- [A load fails if its shard's voters are emptied in turn](load-trusts-emptied-voters.md)
- [Loads waited for minutes on a filling disk](loads-wait-minutes-for-a-split.md)
- [Text that had moved to disk still filled a replica's heap](long-binds-in-a-subquery-kill-replicas.md)
- [Reading, loading or transforming long literals killed replicas and gateways](long-literals-in-answers-and-loads-kill-nodes.md)
- [Eight long queries made a replica refuse the cheap ones of their shape](long-runs-refuse-cheap-lookups.md)
- [A lost default store that was once split could not be used again](lost-default-store-stuck-after-split.md)
- [The writes to a split that only a lost branch made were neither fenced nor saved](lost-split-fences-nothing.md)
- [Nodes that share a disk each took a quarter of it for old versions](nodes-on-one-disk-push-out-kept-states.md)
- [Answers by the old rules of search outlived an upgrade](old-search-answers-outlive-the-upgrade.md)
- [Old versions push out the states for a rollback](old-versions-push-out-kept-states.md)
- [One full disk kept the cluster from restarting](one-full-disk-blocks-the-restart.md)
- [One GROUP_CONCAT of short values killed all three replicas](one-group-concat-kills-replicas.md)
- [Staged writes left by a crash blocked a shard's writes](orphans-block-writes.md)
- [A test of a replica's refusals failed when its gateways waited behind that replica](overloaded-store-test-shares-a-loop.md)
- [An override, then a rebuild, kept half of a transfer](override-then-rebuild-tears-write.md)
- [A lapsed lease stopped queries for as long as most stores were stopped](paused-members-end-queries-beside-stopped-stores.md)
- [A paused voter delayed every later load by two seconds](paused-voter-delays-loads.md)
- [A power cut after a bulk write spoiled its rollback state](power-cut-spoils-rollback-state.md)
- [Amid splits, queries got `STORE_UNREACHABLE`](queries-wait-for-halves.md)
- [A query that ran beside a `drop-store` got `STORE_UNREACHABLE`](query-beside-a-drop-finds-store-unreachable.md)
- [A running query failed when its shard had moved](query-fails-when-its-shard-has-moved.md)
- [A rebuild after a waiver dropped a store that had been added under a dropped store's name](readded-store-lost-after-waiver.md)
- [/ready stayed 200 while a store's disks took no writes](ready-with-frozen-replica-disks.md)
- [A query saw a write that a rebuild then dropped](rebuild-drops-seen-write.md)
- [A rebuild took one copy of a waived shard for its end](rebuild-ends-waived-shard.md)
- [A rebuild forgot the homes of empty graphs](rebuild-forgets-created-graph.md)
- [Under large writes a rebuild forgot the keys of the last seconds](rebuild-forgets-trimmed-keys.md)
- [A rebuild from an old note of the layout emptied the stores](rebuild-from-old-layout-empties-stores.md)
- [A rebuild needed a node that had been removed](rebuild-needs-removed-node.md)
- [A rebuild rested on one replica, which was then lost](rebuild-rests-on-one-replica.md)
- [After a rebuild that left a node out, the next one applied a write twice or in part](rebuilds-in-a-row-misplace-writes.md)
- [Two rebuilds that share no store may disagree](rebuilds-that-share-no-store-disagree.md)
- [Several rebuilds in a row tore, doubled or lost an unacknowledged write](rebuilds-with-waivers-spoil-unacknowledged-writes.md)
- [`remove-node` removed a node that a drain was filling](remove-node-beside-drain.md)
- [A replica applied a lost commit in the place of a new one](replica-applies-a-lost-link.md)
- [A full restart waited for a node that had been removed](restart-waits-for-a-removed-node.md)
- [A salvage did not save a write that the late keeper had missed](salvage-drops-what-a-late-keeper-missed.md)
- [A salvage exported the wrong branch if both ended at one version](salvage-exports-the-wrong-branch.md)
- [A salvage kept one side, and did not say which quads the other had](salvage-keeps-one-side.md)
- [A salvage failed on a file that its replica had just replaced](salvage-reads-files-that-have-gone.md)
- [A salvage took a replica of another branch for one that was only ahead, and lost writes](salvage-takes-a-diverged-replica-for-ahead.md)
- [A salvage undid claims and writes that were acknowledged beside it](salvage-undoes-what-came-meanwhile.md)
- [A second rebuild gave out the first one's versions](second-rebuild-reuses-versions.md)
- [A second rebuild brought back half of a write that the first had dropped](second-rebuild-revives-half-of-dropped-write.md)
- [Two splits in a row deleted the store's changes](second-split-drops-change-history.md)
- [A replica's short pause got a small burst of heavy queries refused](short-pause-refuses-heavy-burst.md)
- [Keepers in a sibling history vouched for a waived store](sibling-history-vouches-for-a-waived-store.md)
- [Five small replacements pushed out the state before a bad load](small-replacements-push-out-rollback-state.md)
- [A split cuts a running answer a minute later](split-cuts-running-answer.md)
- [`split` failed after it had split](split-fails-after-splitting.md)
- [`split` reported success with every replica dead](split-of-a-dead-store-succeeds.md)
- [A split deleted the only proof of a commit](split-then-rebuild-tears-write.md)
- [A run of splits kept nodes from being ready](splits-keep-nodes-unready.md)
- [The cache served a deleted value after a change of replica](stale-cache-after-failover.md)
- [`drain` said "holds nothing" of a node that held shards](two-drains-fill-each-other.md)
- [Two tests failed on a busy machine](two-tests-failed-on-a-busy-machine.md)
- [A keeper vouched for a damaged log, and a write was lost](unchecked-keeper-log-loses-write.md)
- [A shard that a bulk write hardly touched lost its part of the state](uneven-bulk-write-loses-rollback-state.md)
- [A load that outgrows its gateway's disk can fail when its shard is drained](unkept-load-files-lost-in-drains.md)
- [Writes got 503 while voters opened a split shard's halves](unready-voters-taken-for-dead.md)
- [Old versions of a node in an unrelated folder can push out kept states](unrelated-folders-push-out-kept-states.md)
- [A node that was added and never started held up a restart](unstarted-node-blocks-a-restart.md)
- [A waiting query could see a write that a rebuild had dropped](waiting-query-outlives-rebuild.md)
- [A key that only a waived store's dossiers had was forgotten](waived-store-alone-kept-a-key.md)
- [One write made a returning waived store unreadable](waived-store-returns.md)
- [A write that only a waived store had applied stayed there alone](waived-store-tears-write.md)
- [One start on a clock that was ahead aged the changes of a copied folder](wrong-clock-at-a-start-ages-later-changes.md)
- [A clock that was ahead deleted every replica's changes](wrong-clock-deletes-change-history.md)

### `store/storage`

- [A copy's build from a large cluster exhausted the gateway's heap](large-build-exhausts-the-heap.md)
- [Forty small loads end a running query's snapshot](loads-end-running-snapshots.md)
- [Two dozen long literals killed every replica, and again at every start](long-literals-kill-replicas-at-every-start.md)
- [Merges wrote until the disk was full](merges-fill-the-disk.md)

### `store/writer`

- [A cancelled load commits when its store returns](cancelled-load-commits-later.md)
- [Deleted predicates filled the catalog for good](deleted-names-fill-the-catalog.md)
- [A failed load of very many graphs kept the prefixes that it had claimed](failed-load-claims-prefixes.md)
- [Loads outrun their replicas, and fail](loads-outrun-their-replicas.md)
- [Shards had two numbers, and stopping nodes logged errors](misleading-messages.md)

### `verify/bench`

- [A property that was transitive by entailment was not walked](entailed-transitive-property-is-ignored.md)
- [A dump from a Virtuoso behind nginx was cut](proxied-virtuoso-dump-is-cut.md)
- [Queries with many links waited for each other's memory](queries-with-many-links-wait-for-each-other.md)
- [A request for a refresh could not be renewed, cancelled or limited](refresh-command-cannot-be-renewed.md)
- [Preparing a very wide query stalled other clients](wide-query-stalls-other-clients.md)

### `verify/faults`

- [The fault checker called a scan wrong after a burst of unanswered writes](burst-of-unanswered-writes-is-misjudged.md)
- [The fault checker could not judge answers beside many writes in doubt](too-many-writes-in-doubt.md)
- [A write's error named a hidden store](write-error-names-hidden-store.md)

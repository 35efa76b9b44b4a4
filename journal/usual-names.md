# The field's usual names

**Problem.** A review against Kafka, Trino and Lucene found a private vocabulary: `Keep`, `Kept` and `Keeping` were a request, its reply and a membership table. 88 class names were used twice or more.

**Decided.** Classes were renamed in one step, by a program that resolved each name with the compiler, since a search cannot tell one `Kept` from another. Variables and accessors that were named after their class followed it. No string was touched, so stored keys, messages and what users type are as before.

- **"Era" stays,** although the review proposed "epoch". Users type `--era` and read `Hindsight-Era`, and "epoch" already names the version of the layout and that of the statistics. The change would have given one thing two names, and one name three meanings.
- **A fork of the ledger is a timeline,** as in PostgreSQL. "History" is left for retained changes and past runs.
- `Fiber.breathe` is `maybeYield`, and `Fiber.inOneGo` is `offload`.
- Names that are alike in different modules stay where each is the usual word there, as `Dictionary` and `Segment` are.

Older entries of this journal may use the names on the left.

| Package | Renamed |
|---|---|
| `algebra` | Limit → VariableLimit |
| `bench.survey` | Server → SurveyTarget |
| `catalog` | Emptyings → StoreTruncations, History → Timeline, Strays → LegacyStrayGraphs |
| `cli.admin` | Changer → Reconfiguration |
| `compact` | Intake → BulkInsert, Lifetime → ReferenceCount, Maintenance → Compactor |
| `compact.memory` | Sequence → PackedSequence |
| `compact.table` | Fold → Compaction, FoldPolicy → CompactionPolicy, Members → RowSources, Sight → Visibility, Times → ChangeOrder |
| `copy` | Arrival → IncomingImage, Base → CopyBuilder, Bookmark → CopyManifest, Borrowing → LenderChoice, Holdings → AppliedScope, Lending → CopyLender, PatientCalls → RetryingCalls, Room → CopyMemoryPool, Upkeep → CopyMaintenance |
| `copy.placement` | Seating → GroupAssignment |
| `core` | Clock → ScaledTime, Shortage → OutOfRoom, Sightings → Doorkeeper, Spares → ThreadLocalBuffers, Tries → AttemptBudget, UsualTime → MovingMedian |
| `functions` | Civil → CivilTime, Library → FunctionLibrary, Moment → DateTimeValue, MomentType → DateTimeType, Span → DurationValue |
| `gateway` | Rehearsal → JitWarmup, WarmUp → EngineWarmup |
| `gateway.access` | AccessNews → AccessChangeFeed, Standings → TokenCache |
| `gateway.admission` | Gate → LoadShedder, Seat → ClientQueues |
| `gateway.admission.Gate` | Outlook → QueueEstimate |
| `gateway.call` | FreshStarts → MemoryRetry |
| `gateway.results` | Passages → WrittenCells |
| `gateway.routes` | Fleet → NodeDirectory |
| `gateway.write` | Attempts → ConflictRetry, FiberErrands → FiberCallbacks, Inheritance → RestoredState, RightOfWay → IntentLock, StorePatience → StoreRetry |
| `learning` | Beliefs → CardinalityModel, Contest → PairedComparison, Guard → RegressionGuard, Lease → PlanLease, PeerNews → PeerBroadcast, Study → ClassState |
| `ledger.keeper` | Journal → KeeperLog, Keep → AppendRequest, Kept → AppendResponse, Notes → KeeperMetadata, Report → StatusReport, Standing → LogState, Survey → StatusRequest |
| `ledger.leader` | Cursor → KeeperProgress, Demand → QuorumSelector, Intake → CommandGate, Machine → LogStateMachine, Presence → FailureDetector, Shipping → LogReplicator, Tick → GroupCommitWindow, View → LogView |
| `ledger.log` | Outline → LogOutline |
| `ledger.member` | Tenure → EraState |
| `ledger.protocol` | Introduction → TimelineHeader, News → CommitBatch, Setup → MemberContext |
| `ledger.raft` | DiskPulse → DiskProbe, RaftVigil → RaftWatchdog |
| `ledger.start` | GatewayHearing → GatewayQuorum, Hearing → RecoveryQuorum |
| `ledger.state` | Books → StateTables, Keeping → KeeperMembership |
| `node` | Warming → WarmupRunner |
| `operators` | FarFinding → RemoteSampleMatches, Finding → SampleMatches, Gathering → ParallelAggregation, Leg → JoinStep, NearFinding → LocalSampleMatches, Prospect → CostedPrefix, Reconnaissance → RemoteOrderSearch, Scouts → JoinSample, Terrain → PatternLocations |
| `operators.spill` | Chunk → SortBuffer |
| `query.plan` | Chance → Volatility, Flow → RowEstimate, Marks → ExistsMarks, Outline → QueryBlocks, Partial → PartialPlan |
| `query.prune` | Covers → RedundancyProofs |
| `query.run` | Allowance → DetourBudget, Expedition → RemoteSampling, Replicas → ReplicaSelector |
| `replica` | Admission → OpenPermission, Backlog → PendingCommits, KeptScrub → CheckpointScrubber, KeptStates → RollbackCheckpoints, PageTurn → PagePermit, Pulled → PullResponse, Remains → RecoverableFiles, SegmentShelf → StagedSegments, Serial → SerialExecutor, Surroundings → ReplicaContext |
| `sparql` | BoundStencils → BoundTemplates, Stencil → QueryTemplate, StencilCache → TemplateCache |
| `text.index` | Effort → SearchBudget, Workshop → SegmentFactory |
| `views` | ChangeLog → RecentChanges, Haste → PriorityBoost, Kept → CachedPartition, Rest → Backoff, Shared → ViewContext, Turn → FiberMutex, Upkeep → ViewMaintenance |
| `wire` | Incoming → ServerConnection, LoopWatch → LoopWatchdog, Share → ClientShare, Switchboard → PeerTable |
| `writer` | Inlet → LoadInput, KeptReader → CheckpointReader, KeptRows → CheckpointRows, Laggards → SlowVoters, LoadBrake → LoadThrottle, LoadWorkshop → LoadResources |

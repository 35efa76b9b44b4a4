# Old versions push out the states for a rollback

Status: fixed

- **Found by** an independent test of storage faults. It came with the fix of `loads-end-running-snapshots`.
- **How it showed.** On a node with 16 shards and a small disk, forty small loads into one store deleted another's kept states.
- **Cause.** Each shard's `past/` could take a quarter of what was free, and `RollbackCheckpoints` saw only what was left.
- **Fix.** A process's shards share the quarter, and `RollbackCheckpoints` counts their old versions as free room.
- **Test.** `GracePeriodTest`
- **Notes.** Cost: on a short disk, old versions end sooner. What is left is in `nodes-on-one-disk-push-out-kept-states`.

# Design journal

Each decision records its problem, the options that were tried with their figures, and what failed. Entries describe the project at the time of writing; [the manual](../README.md#documentation) describes it today.
Designs that lost lie beside their entries as patches.

## Uploads and reads

- [A filing beside its own account's migration](decisions/upload-flows.md)
- [A gateway that is short of CPU](decisions/gateway-cpu-overload.md)
- [A gateway that knows its accounts' deals needs no look-up](decisions/known-deals.md)
- [A node's memory after a burst](decisions/memory-after-a-burst.md)
- [A migration beside the peak](decisions/migration-volumes.md)
- [Admission control](decisions/admission-control.md)
- [An overload by many accounts](decisions/gateway-overload.md)
- [An upload's look-up asks a sample](decisions/sampled-lookup.md)
- [Bundles and the time of acceptance](decisions/bundles.md)
- [Data connections, and the trial of QUIC](decisions/data-connections.md)
- [Deposits and withdrawals](decisions/transfers.md)
- [Doing less when behind](decisions/overload.md)
- [Few volumes at a time](decisions/upload-order.md)
- [Flow control](decisions/flow-control.md)
- [How a client learns of its receipts](decisions/client-protocol.md)
- [Keeping one client or peer from taking a service](decisions/shared-limits.md)
- [Many small files](decisions/small-files.md)
- [Near nodes push receipts](decisions/pushed-receipts.md)
- [One file on several connections](decisions/parallel-uploads.md)
- [Private files](decisions/private-files.md)
- [Public collections](decisions/sites.md)
- [Release](decisions/release.md)
- [Release on a report](decisions/release-on-report.md)
- [S3 in the gateway](decisions/s3.md)
- [Silent and slow holders under protocol version 4](decisions/silent-and-slow-holders.md)
- [The cost of following the ledger](decisions/node-threads.md)
- [The gateway's read cache](decisions/read-cache.md)
- [The gateway's spool](decisions/gateway-spool.md)
- [The look-up runs beside the spool and the transfer](decisions/early-transfer.md)
- [The memory of `put`](decisions/client-memory.md)
- [The read window, and the choice of a holder](decisions/read-window.md)
- [The tail of `Saved`](decisions/tail-of-saved.md)
- [The upload path](decisions/upload-path.md)
- [Verifying a receipt from genesis](decisions/light-clients.md)
- [What a receipt buries](decisions/what-a-receipt-buries.md)
- [Where audit and repair records live](decisions/file-history.md)

[Bugs of this area](bugs/uploads-and-reads) have one file each, with symptom, cause and fix.

## Consensus and the ledger

- [A block rate that follows the links](decisions/block-pace.md)
- [A chain that cannot run out of tickets](decisions/last-tickets.md)
- [A mesh of near peers](decisions/near-mesh.md)
- [Binding tickets to paid files and to the tip](decisions/tickets.md)
- [Blocks as fast as they travel](decisions/self-clocked-blocks.md)
- [Blocks named batches that most nodes had discarded](decisions/stale-batches.md)
- [Carrying the votes of 600 voters at a block a second](decisions/vote-transport.md)
- [Durations in time](decisions/ledger-time.md)
- [Finality](decisions/finality.md)
- [Finality and blocks on the sphere](decisions/sphere-finality.md)
- [Finality by votes instead of a timer](decisions/lock-votes.md)
- [Getting a candidate to its witness](decisions/block-propagation.md)
- [Grinding wins a third of the blocks with a fifth of the weight](decisions/grinding.md)
- [Old protocol versions are migrated offline](decisions/offline-migration.md)
- [Paid junk and saved files win blocks (open)](decisions/paid-junk.md)
- [Records and attestations without timers](decisions/prompt-records.md)
- [Restarting after a third of the weight is lost for good](decisions/lost-quorum.md)
- [Signature lists or aggregated certificates](decisions/certificates.md)
- [Snapshots of a ten-year archive](decisions/snapshots.md)
- [Spacing out the blocks of a conflict wait](decisions/conflict-wait-spacing.md)
- [The cost of a small message](decisions/message-cost.md)
- [The cost of following the chain, with faster finality](decisions/fixed-cost.md)
- [Timeouts of the lottery on slow links](decisions/route-timeouts.md)
- [Upgrading a running network](decisions/upgrades.md)
- [Weight that a partition moves](decisions/founder-weight.md)
- [What a voter needs after losing its disk](decisions/signing-mark.md)
- [When a node is synced, and what it stores](decisions/catch-up.md)
- [When uploads stop](decisions/idle-pace.md)
- [What a migration adds to every node's consensus work](decisions/migration-cpu.md)
- [Who keeps old headers](decisions/old-headers.md)

[Bugs of this area](bugs/consensus) have one file each, with symptom, cause and fix.

## Storage and repair

- [A broken disk under a running node is a failure](decisions/broken-disks.md)
- [A budget for audit answers](decisions/audit-budget.md)
- [A third shard](decisions/third-shard.md)
- [A third standby](decisions/third-standby.md)
- [Attestations](decisions/attestations.md)
- [Attestations in two link delays](decisions/early-checks.md)
- [Costs that grow with the archive](decisions/aged-archive.md)
- [Deadlines for audits and repair](decisions/repair-deadlines.md)
- [Disk space for staged uploads](decisions/staging-space.md)
- [Distinct owners, sites and triples](decisions/distinct-holders.md)
- [Estimating what a holder keeps](decisions/storage-estimate.md)
- [Failure blocks of bounded length](decisions/bounded-failure-blocks.md)
- [Fixity audits of directories](decisions/fixity-audit.md)
- [Heartbeats, and what a demand costs](decisions/demand-budgets.md)
- [Keeping damage small](decisions/storage-damage.md)
- [Maintenance](decisions/maintenance.md)
- [One holder for the node and the simulator](decisions/holder.md)
- [Parity groups](decisions/parity.md)
- [Queues, capacity and false alarms](decisions/repair-queues.md)
- [Receiving and sealing before the block](decisions/sealing-on-arrival.md)
- [Repair against operators that lie and stall](decisions/repair-windows.md)
- [Sealing kernels](decisions/sealing-kernels.md)
- [Sealing one large file on many cores](decisions/sealing-pipeline.md)
- [Seals in the block of their deals](decisions/preseal-records.md)
- [Several disks](decisions/several-disks.md)
- [Six colluding signers can record wrong parity](decisions/colluding-signers.md)
- [Spot checks and demands](decisions/spot-checks.md)
- [Standbys](decisions/standbys.md)
- [The archive's limit](decisions/repair-capacity.md)
- [The chain store is plain files](decisions/chain-store.md)
- [The file index](decisions/file-index.md)
- [The rate of a real repair](decisions/repair-rate.md)
- [The replica store](decisions/replica-store.md)
- [The sealing encoding](decisions/sealing-encoding.md)
- [The sealing schedule](decisions/sealing-schedule.md)
- [Three colluding holders can attest each other](decisions/colluding-holders.md)
- [Volumes as the unit of the ledger](decisions/volumes.md)

[Bugs of this area](bugs/storage) have one file each, with symptom, cause and fix.

## Catalog and command line

- [A name is as durable as its file](decisions/catalog-log.md)
- [Finding an archive with the key alone](decisions/manifests.md)
- [One catalog for each account](decisions/catalog.md)
- [The catalog as a replay of its log](decisions/catalog-as-log-replay.md)
- [`statement` listed catalog charges that were never made](decisions/statement-charges.md)

[Bugs of this area](bugs/catalog) have one file each, with symptom, cause and fix.

## Withholding

- [Withholding without leaking through proofs](decisions/withholding.md)

[Bugs of this area](bugs/withholding) have one file each, with symptom, cause and fix.

## The web page

- [A web page for clerks](decisions/web-page.md)

[Bugs of this area](bugs/web) have one file each, with symptom, cause and fix.

## Measurements, tools and the rest

- [1,000 real nodes](decisions/thousand-nodes.md)
- [An independent check of version 5](decisions/independent-check.md)
- [Bandwidth and CPU in the simulator](decisions/simulator-costs.md)
- [Blocks for distant operators](decisions/distant-operators.md)
- [Fault runner](decisions/fault-runner.md)
- [Fuzzing and floods](decisions/fuzzing.md)
- [Lints against panics in the ledger and consensus crates](decisions/ledger-lints.md)
- [Load tests and the baseline](decisions/load-tests.md)
- [Races in the real-process tests](decisions/cluster-test-races.md)
- [Recovery from a partition](decisions/partition-recovery.md)
- [Streams, gossip settings and link faults](decisions/network.md)
- [Seed sweeps of version 5](decisions/version-5-sweeps.md)
- [The bandwidth limit](decisions/bandwidth-limit.md)
- [The collapse of 600 operators](decisions/peak-collapse.md)
- [The load generator, and networks on several hosts](decisions/load-generator.md)
- [The main job at full size](decisions/main-job-at-full-size.md)
- [The simulator](decisions/simulator.md)
- [The tail of `Saved`, and a migration, at full size](decisions/saving-at-full-size.md)
- [Version 5 on short and on slow links](decisions/version-5-link-models.md)
- [Version 5 at full size](decisions/version-5-at-full-size.md)
- [Volumes that only saboteurs held took over 15 minutes](decisions/sabotage-checker.md)

[Bugs of this area](bugs/other) have one file each, with symptom, cause and fix.

# Bugs found

These were found up to `df0bf7a`. Each later one has [a file in the journal](bugs/README.md).

Each command fails without the fix and passes with it, except that a run of real processes finds its bug only by chance.
*The same* means as in the row above. P1 to P4 are [the promises](../docs/concepts/guarantees.md#the-promises), and the core's [`doc.go`](../internal/protocol/doc.go) defines the protocol's words.
A few tests' names still have [older words](README.md).

| what went wrong | found by | fixed by | to reproduce |
| --- | --- | --- | --- |
| After a restart on machines that were short of CPU, the closing of an epoch and the recoveries of its transactions outbid each other again and again, amid a flood of probes. Locks were held for up to 9.3 s (P4). It is now rare, and not gone. | the lab, draws 52031, 52036 and 52041 | acceptor: keep closings and recoveries from outbidding each other under load; see the [journal](closings-under-load.md) | `go test ./internal/protocol/acceptor -run 'OutbidClosing\|InPeace'` |
| The lab could record the eviction of a lock before its grant, and then reported that lock as held for 23 s (P4). The store had let it go. | the lab, draw 52041 on a machine short of CPU, once | lab: record a lock's grant and release in the order in which they were noted | `keelwright-lab draw 52041`, rarely |
| Acceptors relayed 10 MiB of calls a second for each credential to a link that was full, however far behind it fell. On one that 20% loss had made narrow, outcomes queued behind them, and locks were held for 6.7 s (P4). | the lab, draw 51101 with steps | acceptor: relay no calls to a congested link | `go test ./internal/protocol/hostile -run CallsAddNothing` |
| A restarted acceptor waited for 15 syncs in a row before it answered anybody. With another acceptor down and every sync taking 260 ms, locks were held for 5.6 to 7 s (P4). The embedded store started in the same way. | the lab, draw 7105, also at 136a0c2 | Wait for fewer syncs at a restart (`e1d7384`); see the [journal](restarts-on-slow-disks.md) | `go test ./internal/server -run FewSyncs` |
| With one acceptor away, a transaction whose only participants were behind agents and hung in `/prepare` took 5.3 s to abort, since the agent would not ask for a veto meanwhile (P4). | the audit, `agent-resubmission` | agent: ask for a veto while a prepare hangs, and keep a refusal for a caller who hung up | `go test ./internal/agent -run APrepareThatHangs` |
| The agent forgot a transaction whose refusal never reached the caller, so repeats became lookups that waited for a service that was down. | the audit, `agent-long-absence` | agent: keep a refusal for as long as its transaction would have been | `go run ./verify/audit -run agent-long-absence` |
| A transaction that was saved before it was submitted could wait in its client's line for 9.8 s while everybody could talk (P4). | review | protocol: bound a saved transaction's wait in line, and remember its roster | `go test ./verify/sim -run SlowLinks` |
| A process that started with dozens of acceptors out of reach, on a link with 20% loss in runs, took up to 6.8 s to connect to one that was there (P4). | review | transport: hurry the dials to a group once one of its members answers | `go test ./internal/transport -run ManySilent` |
| Any client could have epochs spilled before they began, by asking about them while an acceptor was silent. Every transaction in them was then refused, for up to two minutes and long after the client was revoked. | review | Refuse a submission because its epoch is overdue, and never because it is spilled | `go test ./internal/protocol/hostile -run InAdvance` |
| A service could commit transactions with no client, by reporting that it held a part when nobody had asked. It could so keep every closed list for ever. | review | Ignore a report unless the coordinator has turned to the participants | `go test ./internal/protocol/hostile -run NoListsWithoutAClient` |
| While an acceptor was away, a service that falsely said "forgotten" or "committed" kept the other participants' locks held, even after it was revoked (P4). | review | Drop what a revoked credential has reported, and begin the recovery again | `go test ./internal/protocol/hostile -run AFalseReport` |
| A roster could repeat a name, and a repeated inquiry went to every session of its service. With both, one service had 60% of the others' transactions refused. | review | Reject such a roster, and repeat an inquiry to at most five replicas; see the [journal](inquiries.md) | `go test ./internal/protocol/hostile -run Inquiries` |
| A service could fill epochs with aborts of 4 KiB each while an acceptor was away. Twenty lookups a second in those spilled epochs then wrote 90 MiB a second. | review | Keep less of the aborts' detail in a spilled epoch, and charge a read for what is kept | `go test ./internal/protocol/hostile -run 'WriteLittle\|Bloated'` |
| While an acceptor was away, the vetoes for invented transactions queued in a slow store ahead of real ones. Behind the agent one decline took 16 s, and the other services kept their locks meanwhile (P4). | review | Queue inquiries about unknown parts in the participant, by credential; see the [journal](inquiries.md#in-which-order-they-are-answered) | `go test ./internal/protocol/hostile -run InventedVetoes` |
| A message that its sender may not send was decoded in full before it was ignored. Three a second, each with eight million names, raised the others' p99 to hundreds of milliseconds. | review | Bound the items in a client's or a service's envelope, and count them as work | `go test ./internal/node -run Items` |
| A commit that had been told became an abort when an acceptor came back with an old disk and another was away (P1, P2). A blackout silenced everybody who could have noticed. | the lab, `blackout-old`; simulator | protocol: let participants stand in for an absent acceptor | `go test ./internal/protocol -run Transcripts/old_disk` |
| The same after one flipped bit in an acceptor's last log batch, which looks like a torn write. | review | the same | `go test ./internal/server -run FlippedBit` |
| The same with everybody who knew of the old disk connected: they said so only on connecting, and nobody knew of a closing promise. | review | the same | `go test ./internal/protocol -run Transcripts/old_disk_unnoticed_by_connected_services`, and `forgotten_closing_promise` |
| Closing counted an absent member from a stale report that it had lost a list, so two bad disks in turn gave two outcomes even in the strict setting. | review | the same | `go test ./internal/protocol -run Transcripts/stale_report` |
| After two disks had been replaced long ago, a new series named an incarnation from before the replacement. A whole disk then counted as lost, and locks stayed for good (P4). | review | the same | `go test ./internal/protocol -run Transcripts/seat_from` |
| Submitting again after *unknown* restarted the vote deadline, and a lock was held for 5.6 s (P4). | review | the same | `go test ./internal/protocol -run Transcripts/resubmission_keeps` |
| When a series' incarnations became known during a ballot, answers from two emptied disks could count as a wide quorum. | review | Count no answer from before a series' incarnations were known (`f22fb51`) | `go test ./internal/protocol/... -run AnswersFromBefore` |
| A bare majority waited for ever for one replica that could not answer, while another could (P4). | review | protocol: ask every replica, and look in every part for the roster | `go test ./internal/protocol/... -run EveryReplicaIsAsked` |
| A process that found several parts of a transaction in its store sought the roster only in the first, which a replica might have finished (P4). | review | protocol: ask every replica, and look in every part for the roster | `go test ./internal/protocol/... -run RosterIsSought` |
| With one link between acceptors cut, closing fell ever further behind the making of ids, since a member's own closings made it wait for the others. | review | protocol: keep closing at full speed when it falls to a later rank | `go test ./internal/protocol -run Transcripts/closing_past` |
| While closing worked through a backlog, new epochs piled up in memory. | review | protocol: keep closing at full speed when it falls to a later rank | `go test ./internal/protocol -run Transcripts/closing_falls` |
| A lookup that found a commit only in an unfinished closing ran ballots with no pause, and kept outbidding that closing. | review | protocol: let a closing finish what a lookup cannot | `go test ./internal/protocol -run Transcripts/commit_known` |
| With one acceptor away, transactions whose services had died filled the coordinator's limit, and it refused all other work. | review | protocol: admit new work while old work waits for dead services | `go test ./internal/protocol/hostile -run WaitForDeadServices` |
| One service could make an epoch's record too large for the log, by having thousands of commits with long names recovered. | review | Keep one credential from abusing spilled epochs (`544fa19`) | `go test ./internal/protocol/hostile -run RecoveredCommits` |
| Spilling an invented epoch let its credential invent another. | review | Keep one credential from abusing spilled epochs (`544fa19`) | `go test ./internal/protocol/hostile -run SpillingInvented` |
| With one disk emptied and another that a peer had noticed to be old, closing aborted a commit that had been told, where it should have waited. | review | protocol: count a disk that is known to be old as lost | `go test ./internal/protocol -run Transcripts/old_disk_and_a_lost_one` |
| While an acceptor was away, one credential could keep every overdue epoch in memory. | review | protocol: bound what one credential costs while an acceptor is away | `go test ./internal/protocol/hostile -run KeepsFewEpochs` |
| A service that claimed to have forgotten a transaction caused ballots without end. | review | protocol: bound what one credential costs while an acceptor is away | `go test ./internal/protocol/hostile -run ClaimsToHaveForgotten` |
| After `force` with one disk left, a ballot took the forced part for proof, so a client that had been told *committed* was told the operator's *aborted*. | review | protocol: keep a forced outcome from passing for a decision | `go test ./internal/protocol -run Transcripts/forced_outcome` |
| A new disk was sent every series that there had ever been in one message, which after enough restarts would have crashed the sender. | review | protocol: send a member the catalog of series in pieces | `go test ./internal/protocol/... -run InPieces` |
| After two disks of three were lost, a lookup by id alone was ignored, although the last disk and the first service could answer it. | review | protocol: take up a lookup by id alone after two disks were lost | `go test ./internal/protocol -run Transcripts/lookup_after` |
| A transaction begun after a disk was lost waited for an absent acceptor, and P4 had been reworded to allow it. | the lab, `draw 212` | the same | `go test ./internal/protocol -run Transcripts/begun_after`, and `series_nobody_knows` |
| The strict setting froze a commit that two whole disks held, and froze a group of one for good (P4). | review | the same | `go test ./internal/protocol -run Transcripts/restart_bare_majority` |
| Any client could make whole disks count as having lost their earlier state by naming an invented incarnation, after which `force --abort` split a committed transaction. | review | the same | `go test ./internal/protocol/... -run ClientCannotDiscredit` |
| An acceptor whose disk turned out to be old logged no warning. | review | the same | `go test ./internal/server -run WarnsOfItsOldDisk` |
| A participant could say that it held nothing in an epoch while a `Commit` there had not returned, so no sync covered it. After the list was dropped and the power failed, it aborted a committed change (P1). | review | Settle no epoch in which a commit is still running | `go test ./internal/protocol -run Transcripts/trap5` |
| A resubmission that named an unprintable service twice made an abort reason longer than the decoder accepts. Peers would hang up, and the acceptor could not replay its own log. | review | Cut a reason to what a reader accepts, so that a client cannot spoil the log | `go test ./internal/wire -run 'FuzzAcceptor/seed#3'` |
| Two restarted acceptors waited for ever for a third that had closed the epoch and lost its list, so locks stayed held (P4). | review | Close an epoch again when the only copy of its list is lost | `go test ./internal/protocol -run Transcripts/lost_list` |
| Every unknown incarnation that a client or participant named cost a log record: 44 KB of messages wrote 8 MB. | review | Take a client's or participant's report of incarnations once, and log it in one record (`c298b7c`) | `go test ./internal/wire -run 'FuzzAcceptor/seed#4'` |
| A trust list was read in full before its size or its signature was checked, so one forged list stopped all commits for 3 s. | review | cluster: check a trust list's size and signature before reading it | `go test ./internal/config -run AForgedTrustList` |
| A service's reason for declining reached the operator's terminal, and the client's logs, with its escape sequences. It could make an abort read as a commit. | review | server, node: share an acceptor's thread, memory and sessions by credential | `go test ./internal/server -run OperatorsTerminal` |
| 256 idle TCP connections, with no credential, filled the admin port, so a revocation could not arrive. | review | the same | `go test ./internal/server -run IdleConnections` |
| One envelope could hold 490,000 lookups, all handled in one turn, and a flood of small ones was served ahead of everybody else. | review | the same | `go test ./internal/node -run 'AFlood\|ALargeEnvelope'` |
| Memory was bounded for each session, and sessions only in total, so one credential grew an acceptor's heap by 1.3 GB. | review | the same | `go test ./internal/node -run 'OneBoundOnMemory\|SessionsAreBounded'` |
| One `Settled` message could claim epochs that had not begun, and was believed after its sender had been revoked. Lists were then dropped while the real service still needed them, which split later transactions (P1). | review | protocol: share admission, recovery and the archive by credential | `go test ./internal/protocol/hostile -run AStolenKeysClaim` |
| Every lookup in a closed epoch read its list from the archive, so one message of them stopped all commits for 42 s. | review | the same | `go test ./internal/protocol/hostile -run LookupsShare` |
| Invented or hoarded ids filled an epoch until it was closed early, which aborted other clients' transactions. | review | the same | `go test ./internal/protocol/hostile -run FloodingAnEpoch` |
| One client could take all of a coordinator's room for payloads, or for transactions, or all of a service's. Shares were by session, and calling a submission a repeat went round them. | review | the same | `go test ./internal/protocol/hostile -run CannotShutOut` |
| A service could fill a group with lookups that never ended, even after it was revoked, and the group then took no transaction. | review | the same | `go test ./internal/protocol/hostile -run LookupsThatCannotEnd` |
| A service that never settled left a gap in a series' dropped lists in every other epoch. After three hours, gossiping the gaps took half a core. | review | the same | `go test ./internal/protocol/hostile -run NeverSettles` |
| A `Submit` could claim millions of parts, and room for them was allocated before anything was checked. | review | the same | `go test ./internal/wire -run CountlessOps` |
| Invented rosters had acceptors open any number of epochs that could never close, and had honest services write vetoes without limit. Lookups brought every spilled epoch back at once. | review | the same | `go test ./internal/protocol/hostile -run 'InventedSeries\|InventedRosters\|Shelf'` |
| A service that answered each ballot with a higher promise kept a whole group running ballots, each of which could outbid the epoch's closing. | review | the same | `go test ./internal/protocol/hostile -run ForgedPromises` |
| An epoch full of aborts with long reasons was spilled as one record of 18.8 MB, which the log refuses. | review | the same | `go test ./internal/protocol/hostile -run LongAborts` |
| An acceptor with a hung disk kept a list in memory for every closing request. | review | Take no part in closings while the disk hangs | `go test ./internal/protocol -run Transcripts/hung_disk` |
| When a peer dropped a kept list first, all kept lists were examined and noted again. | review | Skip a kept list that a peer has dropped, instead of examining all again | `go test ./internal/protocol/... -run AKeptList` |
| Opening the archive on a full disk never returned: Pebble retried the flush that it waits for. | the lab, `full-disk` | Keep a full disk from hanging the archive's Open or crashing the embedded store | `go test ./internal/storage/archive -run StaysFull` |
| The embedded store panicked when it could not write Pebble's manifest. | review | Keep a full disk from hanging the archive's Open or crashing the embedded store | `go test ./store/embedded -run FillsAtAnyWrite` |
| A participant whose store had failed for good retried `Abort` for ever, and `Serve` never returned. | the lab | Stop a participant whose store has failed for good | `go test ./internal/protocol/... -run AFailedJob` |
| A crash before the archive's first flush made an acceptor give up every closed list, even those that its log had just replayed. After a blackout no copy was left, and locks stayed held for ever (P4). | simulator, seed 412 | Keep the lists that the log replays into a new archive | `go test ./verify/sim -run Blackout`, or at `1497eb0^`: `keelwright-lab sim --seed 412` |
| When the one member that had closed an epoch lost its archive, the other two could never make F+2, so in the strict setting the epoch never closed again (P4). | simulator, seed 597 of its first draft | Close an epoch again when the only copy of its list is lost | `go test ./internal/protocol -run Transcripts/lost_list` |
| A prepare that began after the decision, or whose transaction committed through another replica, was never interrupted. If it hung, it stayed for good. | simulator, seed 407 | Interrupt every prepare whose transaction is decided | at `65db280^`: `keelwright-lab sim --seed 407` |
| A member that kept restarting or losing its link looked reachable and never answered. A healthy bare majority with a restarted member waited for it for ever (P4). | simulator, seed 36 | Stop waiting for a member that seems well and never answers | at `6ec7b10^`: `keelwright-lab sim --seed 36` |
| An idle participant or client took a second to notice a quick restart, and so missed the second in which it could have proved the disk old. | simulator, seed 2282 | Reach a restarted acceptor from an idle session while it still waits for evidence about its disk (`38fbe33`) | at `38fbe33^`: `keelwright-lab sim --seed 2282` |
| A successor kept an inherited list for ever if the service's floor came with the retiring group's handover, and not from the service. | simulator, seed 787 | Look again at kept lists when a retiring group's handover raises a service's floor (`491cea0`) | at `491cea0^`: `keelwright-lab sim --seed 787` |
| A dead incarnation's handshake that finished late displaced the live incarnation's session. The two members then ignored each other until one restarted (P4). | simulator, seed 972 | End an acceptor's earlier session when a later one supersedes it | `go test ./verify/sim -run LateHandshake` |
| A replaced machine that connected just after its replacement, before the new layout was known, displaced the replacement's session. That member was then ignored until one end restarted. | simulator, seed 192 | Keep a replaced machine from displacing its replacement | `go test ./internal/protocol/... -run OldMachine` |
| An overloaded MariaDB store gave each abort its own `XA RECOVER` and write, and the backlog kept locks for half a minute (P4). | the lab, `mariadb`, on a starved machine | Keep an overloaded MariaDB store from spending itself on aborts and on waits for connections | `keelwright-lab run scenarios/mariadb.toml`, with less CPU than it needs |
| A MariaDB store with no connection free reported a conflict, so retries multiplied its load until decisions took over 5 s (P4). | the same | Do not have clients retry when a MariaDB store has no connection free | `go test ./store/mysql -run HeldPartsCannotStarve` |
| A majority that rested on a wiped member took locks for an id from before the wipe, which it could not decide until a third acceptor came back (P4). | the lab, on the planted bugs' scenario | Refuse an id that the reachable disks could not decide | `go test ./internal/protocol -run Transcripts/minted` |
| A group retired on the word of a bare majority, of which one disk was silently old and had forgotten a series. The successor never heard of it, so its locks were held for ever (P4). | simulator, seeds 87739 and 97849 at `12443ef` | Retire a group only on the word of F+2 members | `go test ./internal/protocol/... -run BareMajorityDoesNotRetire` |
| Pebble creates a marker that names its new manifest before it syncs the directory. On a file system that reorders directory entries, a power cut left an embedded store that would not open, or an archive that had to be copied again. | `TestPowerCutBeforeEveryWrite`, once | Sync Pebble's directory before a marker is created or removed | `go test ./internal/storage/failstop` |
| When phases took a second, acceptors repeated requests that were still queued and preempted each other's ballots, so aborts took over 5 s (P4). | the lab, `mariadb`, on a starved machine | Stretch a coordinator's timers with the time that a majority takes to answer | `go test ./verify/sim -run SlowLinks` |
| The lab's checker restarted its clock on a lock when a replica that had been away learned the outcome, so 8 s passed for 4.5. | review | Keep the lab's clock on a lock running when a replica takes it over | `go test ./verify/lab/check -run Replicas` |
| An admin's credential could submit transactions to any service. | review | Rotate and revoke credentials while the cluster runs, with a generated CA or the user's own | `go test ./internal/server -run NobodySpeaks` |
| Ending a handshake waited for its running step, whose length a stranger could choose, and every session waited with it. | review | Keep strangers' handshakes from stalling the loop or shutting other hosts out | `go test ./internal/transport -run ALongHandshakeStep` |
| Eight hosts with no credential could hold every pending handshake, so that nobody could reconnect. | review | Keep strangers' handshakes from stalling the loop or shutting other hosts out | `go test ./internal/transport -run AFewHosts` |
| Acceptors that were given new keys together could all end one service's sessions at once, so its transactions were refused. | the rotation test | Let the dialer renew sessions, one at a time | `go test ./cmd/keelwright -run EveryCredential -count 20` (it depends on timing) |
| A session whose handshake straddled a change of key was never renewed, so a rotation could not finish. | the rotation test | Let the dialer renew sessions, one at a time | the same |
| Jitter shrank the window for lists to 4 KiB, and each repeated request queued another copy, so closing and copying stalled for minutes and transactions whose epochs were being closed kept their locks (P4). A longer route starved the other lane likewise. | audit | Keep lists moving on a slow or jittery link | `go test ./internal/transport -run Starves`; `go run ./verify/audit -run 'outage$'` |
| `status` showed no missing lists just after a start on a bad disk. An operator who then took the next disk lost outcomes. | audit | Show lists as missing until a bad disk's epochs are closed and copied | `go run ./verify/audit -run '^slack$'` |
| `status` showed no missing lists after a restart on an old disk that nobody had noticed. With a second bad disk ten seconds later, 974 commits were looked up as aborted. | audit | Show lists as missing after any restart, until the epochs from before it are closed | `go test ./internal/server -run AfterAnyRestart` |
| After that fix, `replace` never ended while a second machine of five was dead, and could be refused when only it could let the epochs close. | audit | Do not count a member that is unheard as restarted, and refuse only for a disk known to be lost | `go test ./internal/protocol/... -run NeverHeardFrom`; the refusal was checked by hand |
| A disk that failed late in the opening of the archive, or of the embedded store, made Pebble free its caches under a running compaction, which crashed the process. | the archive's tests, under load | Keep a disk that fails while Pebble opens from crashing the process | `go test ./internal/storage/failstop -run AFailedOpen` |
| After a failover, `Commit` reported a misspelt service as "prepare failed" rather than `ErrInvalid`. | the SDK's tests, on a starved machine | Let Commit reach ErrInvalid after a failover | `go test . -run ThatFailedOver` |
| A moment's silence of every acceptor, or a context that ended first, was reported as a lost majority. | audit | Refuse for an outage only once it has lasted a fifth of a second | `go run ./verify/audit -run 'minority$'`, on a starved machine |
| An acceptor that regained its majority through an emptied peer went on offering an epoch from before the loss, and admitted transactions to it whenever that majority flickered. Their locks waited for the third acceptor. | audit | Offer no epoch that cannot be decided, however the majority flickers | `go run ./verify/audit -run 'outage$'`, on a starved machine |
| With 400 service processes on one saturated machine, an acceptor flushed to all its peers after every 64 packets that it read, fell seconds behind, and took 7.6 s to decide (P4). | lab | Read more packets for a turn the more peers there are | `go run ./cmd/keelwright-lab run scenarios/peak.toml --out out --seed 253 --set duration=5s --set cluster.service_processes=400`, on 32 cores |
| Transactions were admitted to an old epoch on the strength of a restarted disk that nobody had yet confirmed to be current. When another process then showed it to be old, their locks waited for the third acceptor. | audit | Admit to an old epoch only on a disk that others have confirmed to be current (`a8aa3bb`) | `go test ./internal/protocol -run Transcripts/minted_before` |
| The simulator counted retention from a closer's own sync, later than the list was saved, and so reported an expiry as too soon. | simulator | Have the simulator count retention from when a majority first held the list | `go run ./cmd/keelwright-lab sim --seed 48159`, at `1b66cee` |
| The embedded store trimmed its log after 8 MiB of records, though each sync takes a block of 4 KiB. An idle participant's log would have grown to gigabytes, all read at each restart. | review | Let an idle embedded store sleep, and trim its log | `go test ./store/embedded -run AQuietStore` |
| The lab's `corrupt` ended the run if its target had no files: a client, say, or an acceptor that had just been wiped. | review | Let the lab corrupt a process that has no files | `go test ./verify/lab -run Faults/nothing` |
| A SQL store whose fence or floor table had been lost made it again, empty, so a repeated prepare could be applied twice. | review | Give the SQL stores' tables a version, and make them only once | `go test ./store/postgres -run Conformance/a_lost_table` |
| `keelwright dev` panicked on a folder to which a group had been added. | review | Let dev resume a cluster that has grown | `go test ./cmd/keelwright -run HasGrown` |
| A service that `keelwright dev` added to a cluster that it resumed was not in the ledger, so it could not be revoked by name. | review | Enter the services that dev adds in the ledger | `go test ./cmd/keelwright -run DevResumesAndLeaves` |
| In a folder with `[` in its path, the services' profiles silently missed new acceptors and revocations, although `retire` said that they were up to date. | review | Bring profiles up to date whatever the cluster's folder is called | `go test ./internal/ops/provision` |
| After a crash between a flush of the archive and its count, the next flush took the same number, so its loss to a damaged manifest went unnoticed. | review | Never give two flushes of the archive one number | `go test ./internal/storage/archive -run ALostFlush` |
| The embedded store did not trim its log when it closed, so a small store that was often restarted kept a segment for every run. | review | Trim the embedded store's log when it closes | `go test ./store/embedded -run RestartsDoNotPileUp` |
| Every few flushes rewrote the whole archive, so its writes grew with `retention`: 86 GB for the first 1.2 GB of lists. | the archive alone, driven for hours | Keep a flush from rewriting the whole archive | `go test ./internal/storage/archive -run AFlushDoesNot` |
| Every series that there had ever been was sent at once to each member and participant that connected. Enough restarts would have made that more than a session can carry. | review | Send finished series only to a member that lacks some, at a steady pace, and never to participants | `go test ./internal/protocol/... -run Tombstone` |
| Reading the embedded store's ledger more than ten times a second put off its timer for ever, so it flushed only once new work had stalled. | review | Keep a reader of the ledger from putting off the embedded store's maintenance (`f21b898`) | `go test ./store/embedded -run ReadingTheLedgerOften` |
| `force` was allowed while a ballot that a lost disk had answered lacked only a survivor's answer. Services could be made to abort what clients were then told had committed. | review | Force nothing that a lost disk's last answer may yet decide | `go test ./internal/protocol/... -run NothingIsForced` |
| Once a majority of a group's disks had been lost, it trusted restarted disks for ever after, without waiting for the other members. | review | Wait for wide quorums again after a majority of disks was lost | at `fdebd6c`: `go test ./internal/protocol/... -run LaterQuorumsWide`; the mechanism and its test were removed in `bf4c7e7` |
| After a majority of disks was lost, each id that was looked up stayed pending for good. 65,536 of them would have had the acceptor refuse all new work. | review | Take up no lookup that can never end | `go test ./internal/protocol/... -run CanNeverEnd` |
| If a coordinator stalled while a service was draining, the next one aborted the transaction as *unreachable*, although the service had voted and was only waiting for the outcome. | an SDK test, on a crowded machine | Let a draining service finish a transaction whose coordinator has failed over | `go test ./internal/protocol -run Transcripts/draining` |
| An `add` that was abandoned, as for a mistyped address, stayed in the profiles for good, and every later `revoke` failed for want of that group. | following the documents as a new user | Let an addition that was never started be called off | `go test ./cmd/keelwright -run AMistypedAddition` |
| While everybody took new keys, a commit could be refused on the word of the one acceptor that had no session with the service, or as "too late" by one whose peers had just hung up. | the rotation test | Refuse nothing while sessions are being renewed | `go test ./internal/protocol -run Transcripts/one_view` |
| An acceptor with many sessions took 250 ms to repeat its first packet, and ignored the dialer that was still asking. Under loss, a process that could show a disk to be old might miss the second in which a restarted acceptor waited for it. | review | Answer a dialer that has missed the end of its handshake | `go test ./internal/transport -run ALostConfirmation` |
| Acceptors that were out of reach slowed every step of the handshake with one that was not. With 58 of them and 20% loss in runs, reconnecting took up to 6.4 s (P4). [Some of that remains](transport-handshake.md#limits). | review | Keep unreachable listeners from slowing a handshake that is under way | `go test ./internal/transport -run UnreachableListeners` |
| A transaction that reached an acceptor in the very turn in which it lost its majority was refused as "too late", where another acceptor could have committed it. | review | Pass on a transaction that arrives as the majority is lost | `go test ./internal/protocol/... -run InTheTurn` |
| While keys were being rotated, two acceptors that each lacked a *different* service were taken for a majority that lacked one, and the client was refused within 10 ms (P3). Nor would it have asked again had it waited. | audit | Believe that a service is down only when a majority name the same one | `go test ./internal/protocol -run Transcripts/views_of` |
| A client process that was short of CPU ran thousands of calls in each turn, but read only 64 packets. It stopped hearing outcomes that had been decided, for 8 s and until its load ended (P4). | lab, on separate machines | Keep a client that is short of CPU hearing its outcomes | `go test . ./internal/sdk ./internal/transport -run 'FloodOfCalls\|AFullClient'` |
| A handler that ignored its context kept its locks until it returned, however long ago the transaction had aborted (P4). | lab, `draw` 208, 215, 218 and 221 | Take the locks away from a handler that hangs | `go test ./internal/sdk -run AHungHandler` |
| A service that followed `docs/reference/agent.md` to the letter on PostgreSQL applied a commit twice, when a slow `/prepare` was overtaken by its twin and the commit (P1). `keelwright conform` passed it, and failed a correct service whose overlapping commits answered "is busy". | review | agent, audit, examples: take part in recovery, and report a lost part; agent: document steps that are right on PostgreSQL, and test them there | `go test ./internal/agent/conform -run EachFlaw` |
| A stall of a fifth of a second was taken for an outage, so on a busy machine bookings were refused for want of a majority, or of a service, while everything ran. | `scripts/test` on a fresh machine | Wait a second for silence to end, or half of the time that the caller has | `go test ./internal/sdk ./internal/protocol -run 'AStallOf\|Transcripts/stall'` |
| Acceptors that were short of CPU kept 512 or more transactions each in flight. Once one took a second, its client and services had other acceptors recover it, and that work kept the queues growing by itself. Locks were held for up to 20 s (P4). | lab, three clusters on eight cores | Shed new work while the links are behind; see the [journal](starvation.md) | `go test ./verify/sim -run ShortOfCPU` |
| A peer that waited 15 ms for a core was suspected every time, and each time its transactions were sent to another. | the same | Give a peer that has just answered late twice as long | `go test ./internal/transport -run KeepsStalling` |
| With payloads of 2 KB and 30% loss, a client queued four seconds of transactions on one link before it counted as behind, and then asked about them on the same link. Three were decided after 5.02 s (P4). | lab, `draw 9018` | Count the wait that the newest message faces, and ask an acceptor whose link is clear | `go test ./internal/transport ./internal/protocol/client -run 'ABurstThat\|DoesNotQueue'` |
| An epoch that a client or a service had invented, and that the acceptors took on trust while a member was away, stayed in memory and kept the log from being trimmed, even after the credential was revoked. | simulator, with a hostile client | Move an idle epoch that nobody has confirmed to the archive | `go test ./verify/sim -run AnInventedEpoch` |
| An acceptor that had taken a series on trust crashed when asked for its status, if a member's disk was known to be old. | simulator | The same change | the same |
| A table of the archive kept all its dropped lists while it had a live one, so an archive that retained 9.8 MB took 16.3. The test's limit had been raised to allow it. | review | archive: keep a small archive within half again of what it retains | `go test ./internal/storage/archive -run SmallArchive` |
| Sixty peers that were silent at once were sent 630 packets a second, and an idle session cost 306 packets a minute. The tests' limits had been raised to allow both. | review | transport: ping an idle session once a second again; and the commit after it | `go test ./internal/transport -run 'AtLeisure\|IdleSessionIsCheap'` |
| The lab reported a broken P4 for a client whose links it had itself delayed by more than 5 s. | review | lab: owe no answer over a link that the lab has delayed beyond the limit | `go test ./verify/lab/check -run Delayed` |
| No drawn fault lasted 5 s, so a freeze that ended with its fault could not break P4 in the lab. | review | lab: draw long faults and blackouts, and crash a database with its service | `go test ./verify/lab/scenario -run LongFaults` |
| A transaction that was saved before it was submitted, as the documents advise, could not be refused, and so nothing held such transactions back under overload (P4). | simulator, short of CPU | Offer it first in a way that can be refused, and keep it in line at the client | `go test ./verify/sim -run ShortOfCPU/saved` |
| A replica voted for a part that another had prepared and the synchronous standby did not have yet. After a failover, `Commit` returned nil and applied nothing (P1). | review | Report another session's work only after a write of our own has reached the standby, and return `ErrLost`; see the [journal](sql-failover.md) | `go test ./store/postgres ./store/mysql -run 'AFailover\|BeforeTheStandby'` |
| A wait for the standby that was cancelled, skipped by a setting or timed out was taken for success. With MariaDB's default wait point, `XA PREPARE` did not wait at all (P1). | the tests for the row above | Treat PostgreSQL's warning as an error, and in MariaDB confirm every step | `go test ./store/postgres ./store/mysql -run 'BeforeTheStandby\|NoSetting\|IsAsynchronous'` |
| A PostgreSQL handler that issued `COMMIT`, or wrote after `ROLLBACK`, kept its change while the client was told that nothing was applied. So did a handler of either store that wrote after it had returned (P1). | review | Fail any commit but the store's own, and end the handler's `Tx` with its transaction; see the [journal](handler-commits.md) | `go test ./store/postgres ./store/mysql -run AHandlerCannot` |
| A service that followed `docs/reference/agent.md` on PostgreSQL voted for a part that its synchronous standby lacked, if the wait for the standby was cancelled. Its `/held` also left out a part whose commit the standby lacked. A failover then lost the vote, or brought the part back (P1). | review | Fail a call whose `COMMIT` brings a warning, and make `/held` write; see the [journal](agent-failover.md) | Those steps have gone, since the agent now uses the PostgreSQL store: `go test ./store/postgres -run 'Standby\|Failover'` |
| A MariaDB handler's write to a MyISAM, Aria or MEMORY table survived an abort in silence, while the client was told that nothing was applied (P1). | review | Refuse such a database at `Open`, and report a rollback that was incomplete; see the [journal](handler-commits.md#mariadb) | `go test ./store/mysql -run 'CannotRollBack\|SurvivesARollback'` |
| Once an epoch had closed, `keelwright tx` and the console gave the cause of each of its aborts as "abandoned", whatever it had been. | review | Give no cause for an abort when none is known | `go test ./internal/server -run NoCauseIsGiven` |
| The console said "Healthy" while services were down. | review | Count the services in the console's headline | `go test ./cmd/keelwright -run ConsoleInABrowser` |
| A service that was issued after `init` was forgotten if it was down while the acceptors restarted, so its bookings were *invalid* instead of *refused*. | review | Keep a list of the services that have connected | `go test ./cmd/keelwright -run IssuedLater` |
| Epochs that had lost a majority of their disks counted as missing lists for good, so `replace` and `retire` never worked again in that group. | review | Mark such a series as unrecoverable, and hand it over with nothing guessed | `go test ./cmd/keelwright -run LostTwoDisks` |
| A series that no majority had saved came back on a very old copy of a disk. It named an incarnation from before another member's disk was replaced, so that member counted as lost again, and with one more bad disk the series never closed. `status` then showed missing lists for good. | simulator, one seed in 28,000 | Let a disk that has caught up claim the incarnations that it lost | `go test ./internal/protocol -run Transcripts/series_from_an_old_copy` |
| A member retired its group on words from before it had learned of another series, which the successor then never heard of. No id had been made in it. | simulator, one seed in 100,000 | Forget those words while anything is left to hand over | `go test ./internal/protocol/... -run EpochsLeft` |
| A transaction that reached its vote deadline while its epoch was being closed waited a second more for the closing. With a member in a crash loop, it was decided after just over 5 s (P4). | simulator, one seed in 28,000 | Wait less for a closing once the vote deadline has passed | `go test ./internal/protocol -run Transcripts/closing_at_the_deadline` |
| A client that gave up and submitted again in under a second always went back to the same coordinator, and never asked another. If that one seemed well and could not decide, the client was not answered (P4). | simulator, with impatient clients | Let a repeated call carry on asking around where the last left off | `go test ./verify/sim -run KeepsGivingUp` |
| What an acceptor last heard from a member that had since restarted made that member look lost. With one bad disk besides, a series was marked as unrecoverable, and `status` showed lost epochs that were not. | simulator, 368 seeds of 12,000 | Mark a series as unrecoverable only on the word of incarnations that know of it | `go test ./verify/sim -run TestSeeds` |
| An acceptor that was asked about a slow transaction aborted it the first time that it found its coordinator silent, though it had just seen that one at work. The client was told "abandoned". | `TestAHangCostsOneTransaction`, on busy cores | Give a coordinator that was driving at the last probe half a second more | `go test ./internal/protocol -run Transcripts/coordinator_stalls` |
| The lab chose the ids to look up by their last byte, which had come to name the first service. Most runs looked up almost nothing, and a build whose every lookup answered *aborted* passed. | review | lab: look up a fair sample, and fail a run that looked nothing up | `go test ./verify/lab/... -run 'AreSampled\|NoAnsweredLookup'` |
| An added group that lost every disk after the older groups had retired took itself to be still joining. It took no transactions, and `keelwright add` refused to let it in again. | simulator, seed 27566324 at 136a0c2 | Let `add` proceed for a joining group that has no older one left | `go test ./cmd/keelwright -run LostTwoDisks` |
| An acceptor whose disk was old, and not noticed, took 25 s to catch up with everybody well. A second bad disk in that time split a booking (P1, P2). | the lab, `two-disks` and draws 3227 and 4462 | protocol: catch up after every restart | `go test ./internal/protocol -run Transcripts/second_bad_disk` |
| A group of five survived only one bad disk. With two, four acceptors that had no record aborted a commit that the fifth still had (P1). | review | quorum: survive F bad disks in a group of 2F+1; see the [journal](f-bad-disks.md) | `go test ./internal/protocol -run Transcripts/two_bad_disks_of_five` |
| A machine that had been replaced was switched on again and kept running, since nobody dialled it and it dialled nobody. With a member whose log was damaged it formed a quorum, and a service applied what the client had been told was aborted (P1). The simulator had hidden this by switching the machine off. | review | node: keep a replaced machine out, and let members dial both ways; see the [journal](replaced-machines.md) | `go test ./internal/server -run AReplaced` |
| After a `replace`, a lower member that lost its log could not find the new machine, so a majority ran and decided nothing (P4). The simulator had hidden this by repeating the layout for ever. | review | The same change | `go test ./internal/server -run 'StillFindsAReplacement\|BothPeers'` |
| When every disk lost its last writes, a commit that one service had applied was aborted for the others, although they could have been asked, and nothing was logged. | review | protocol: ask the participants before aborting what every disk may have lost; see the [journal](f-bad-disks.md#beyond-f) | `go test ./internal/protocol ./internal/server -run 'Transcripts/every_disk_loses\|LosingTheLast'` |
| An acceptor that resumed after a pause took the age of its unacknowledged messages for congestion, and refused what came back to it. Each refusal narrowed a client's window for all acceptors, and about 5,000 bookings were refused at peak. | the lab, `pauses` | transport: do not take a pause of our own for congestion | `go test ./internal/transport -run PausesOfOurOwn` |
| After 256 restarts, which a crash loop reaches in five minutes, a whole disk counted as lost. If all three looped, locks stayed for good (P4). | review | protocol: let no number of restarts lose a disk | `go test ./internal/protocol/... -run ManyRestarts` |
| `replace` went ahead while a member that had lost its disk was still catching up, if that member had restarted since. Epochs were lost for good. | review | growth: let replace wait for catching up, and see a lost disk past a restart | `go test ./internal/server -run 'ReplaceIsRefused\|ReplaceWaits'` |
| Uptime is saved only at checkpoints, so after a blackout the times at which epochs had ended could lie 4 s in the future, and catching up waited for them. | review | protocol: keep uptime from going back behind a series' marks | `go test ./internal/protocol/... -run CatchesUpWithin5s` |
| A group that had lost every disk retired while somebody was waiting for one of its transactions. No member knew that series, so the wait was not counted, and the successor could not show it to the operator. | review of simulator seed 3795, with a prototype of the link | Count those transactions too, before a retirement | `go test ./internal/protocol/... -run ThatEveryDiskLost` |
| The simulator demanded that a successor answer for an epoch that its predecessor had lost with a majority of its disks. It did not demand that of the predecessor. | simulator, seed 3795 at 136a0c2 with a prototype of the link | Let the successor owe no more than the retired group did; see the [journal](review-of-changed-checks.md#seed-3795) | `go test ./verify/sim -run ASuccessorOwes` |
| While participants were being asked, a service could still commit transactions that no client had submitted, and so keep lists beyond its share. | review | Ignore the word of a service that is over its share, if it is the only participant | `go test ./internal/protocol/... -run CommitsNothingByItself` |
| When every disk lost its last writes, a lookup after the epoch had closed said *aborted* for an applied transaction, and locks in a series that was lost altogether stayed held. Neither was logged. | review | Log a warning that names the transaction | `go test ./internal/protocol -run Transcripts/every_disk_loses` |
| A try with an idempotency key was told *invalid*, which means that the key is free, although an earlier try had committed. It took a mistake in its operations, a credential that may not address the key's service, or one acceptor that had not heard of that service. | review | Let only the service say that a key is free | `go test ./internal/sdk -run CanSayThatAKeyIsFree` |
| An HTTP or gRPC call that was made with the context of a finished `Run` or handler succeeded, and its changes were silently rolled back three seconds later. | review | Sign no ticket once the scope has closed | `go test ./verify/e2e/middleware -run OutlivesItsTransaction` |
| New work could set the lease timer just after a search had, and so leave older work its locks for up to six seconds. | review | Set the timer under a lock | `go test ./internal/sdk -run LengthenTheLease -count 300` |
| With the reservation store, a stolen ticket could be used once more at each other replica. The handler ran again, and any call that it made aborted the transaction. | review | Lock the name of joined work in the database | `go test ./store/postgres/reserve -run AtAnotherReplica` |
| In MariaDB, an application that changed its session's isolation level changed it for later work on that connection. A try could then be given the record of a key that had not committed. | review | Set the level when work begins | `go test ./store/mysql -run IsolationLevel` |
| In PostgreSQL, a session's advisory lock that joined code had taken stayed with the pooled connection after the work had ended. | review | Free such locks with the rollback or the prepare | `go test ./store/postgres -run Joined/a_lock_for` |
| The reservation store compared keys byte by byte where the column ignores case. Two aborts in one batch gave back only one part's stock, and two parts could hold the same key. | review | Use the column's collation | `go test ./store/postgres/reserve -run Collation` |
| Two parts whose `Rows` collided in a partial index, an index of expressions or an exclusion constraint both got a vote, and the second could never commit (P1). | review | Refuse such a declaration | `go test ./store/postgres/reserve -run CouldCollide` |
| A part could get a vote with a foreign key to a row that another part had claimed and might cancel. One of the two could then not be finished, or a cascade deleted a committed row. | review | Make such a reference a conflict | `go test ./store/postgres/reserve -run AnotherHolds` |
| A handler that kept computing in an otherwise idle service held up its other transactions until a Go timer was due, for up to a second. Its thread was the only one that had been in the poller. | review | Back the alarm with a timer that has its own thread | `go test ./internal/transport -run GoroutineSpins` |
| A reply could have any number of receipts, and a client compares each with all the others. So one HTTP header from a hostile service could keep it busy far beyond its deadline. | review | Reject more than a service ever sends | `go test ./internal/steps -run TooManyReceipts` |
| While a service was being stopped, acceptors dated its absence from its last disconnection, long before. So new transactions were refused at once, and did not wait their second for it to come back (P3). | audit, `steps-restarts`, seed 3744885328 | Date the absence from when it begins to leave | `go test ./internal/protocol -run Transcripts/graceful` |
| A report that a part is held could wait for its sync while the part was aborted and a late prepare took it again. `Trace.Vote` then told of a vote for the second prepare, which no sync had covered yet. What was sent was right. | audit, `slice`, seed 316779870, on a machine short of CPU | Remember which part a report speaks of | `go test ./internal/protocol/participant -run NoVoteForItsNextPrepare` |
| A call whose context ended within milliseconds was refused with the last reason that an acceptor gave, and so blamed an outage after a moment's silence (P3). | audit, `rotation`, seed 1424863132 | Within 200 ms, give the deadline as the reason | `go test ./internal/protocol/client -run BlamesNoOutage` |
| A service's credential that claimed a veto to two acceptors and voted prepared to the third turned a told abort into a commit, in a healthy cluster (P1). It still can while an acceptor is away. | the simulator, seed 8003858 at ea3cd28 | Keep the value of ballot 0 that a majority reports; see the [journal](a-participant-that-lies.md) | `go test ./internal/protocol -run Transcripts/service_votes_both_ways` |
| A participant that learned of an abort while its part waited for a sync still voted prepared. | the same | Vote no, and do not report the part as held | `go test ./internal/protocol -run Transcripts/no_yes` |
| After a blackout, a retired group's successor could say that it was still retiring. A restarted service then asked nobody about its part from that group (P4). | the simulator, seed 1009015136 at ea3cd28 | Ask the successor when a retiring group is silent | `go test ./internal/protocol/participant -run TheSuccessorIsAsked` |
| Acceptors deferred for a whole vote deadline of their own to a coordinator that was cut off and could not finish its ballot. A client waited 5.004 s (P4). | the simulator, seed 8025013 at ea3cd28 | Give a rival's ballot half a second, or more under load | `go test ./internal/protocol -run Transcripts/coordinator_cut_off` |
| Handlers that hung in MariaDB were killed at the same moment, which stalled the server's kill for two seconds. Their locks lasted 5.1 s (P4). | audit, `sql-hung`, seed 607731451 | Take turns to kill; see the [journal](known-misses.md#a-kill-that-stalls) | `go test ./store/mysql -run EvictedTogether` |
| With a new key, a service closed each session before it dialled the next, and that acceptor refused its transactions meanwhile. | audit, `rotation`, seed 1424863132 | Begin the new session first | `go test ./internal/node -run RotatedKey` |
| A submission late in the lease, and then a service that hung, kept a lock for 5.4 s while everybody could talk (P4). | review | Count the vote deadline from the first call | `go test ./internal/sdk -run LateSubmission` |
| A used ticket could run its handler again for 30 s, once its work had been forgotten. Only another replica, or a restarted one, now admits it. | review | Remember admitted tickets until they are too old | `go test ./internal/sdk -run UsedTicket` |
| A closing that was under way when an acceptor died pinned the log for eight million records. At peak a survivor's disk reached 1.8 GB, where 0.5 GB was needed. | the lab, six minutes away | acceptor: give up a closing that has lost a member | `go test ./internal/protocol/hostile -run PinTheLog` |
| A client that was short of CPU sent transactions seconds after it should have refused them. One was answered after 4.8 s, which left P4 no slack. | the lab, three clusters on eight cores | Under overload, send nothing that has waited for as long as it may (`b87944f`) | `go test ./internal/protocol/client -run StarvedClient` |
| After a blackout on slow disks, the closing of an epoch and the recoveries of its transactions outbid each other again and again. Locks were held for over 9 s (P4). | the simulator, with a script | Put off a closing for its epoch's recoveries, and time duels by the longest recent lag; see the [journal](closings-under-load.md) | `go test ./verify/sim -run BlackoutOnSlowDisks` |
| The agent's proxy took the last words of a comment for a statement. `-- nothing to commit` committed the application's transaction, and a statement after a comment that ended in a carriage return was dropped in silence. | review | Match a comment to the end of its line | `go test ./internal/agent -run TheProxy/answers` |
| A replica that was cut off in the middle of a round trip to PostgreSQL kept its row locks until TCP gave up, since the server's idle limit does not run there (P4). Queued statements made that likelier. | review | Have each review end the store's sessions that have waited 3 s for their client | `go test ./store/postgres -run CutOffInARoundTrip` |
| One service's credential, by saying that it was short of CPU and answering late, could have an acceptor hold every service's messages for 12 ms, and draw all clients to one coordinator. | review | Take one sample from each credential in a window, and leave out the largest | `go test ./internal/transport -run OneCredentialCannot` |
| With an external issuer's ECDSA key, anybody who had seen a used ticket could alter its signature, and have its handler run again. | review | Know a used ticket by what its signature covers | `go test ./internal/ticket -run UnderAnotherSignature` |
| In TypeScript, a database client that was used after its release ran its statement in the transaction of the next borrower. So a write of an aborted transaction could commit with another. | review | Give each loan an object of its own | `sdk/typescript/test`, "a client that is kept" |
| In TypeScript, a query on the pool that was made in the listener of a query object or a cursor, or in a `callback` option, committed at once. It stayed after an abort. | review | Give those their caller's context | `sdk/typescript/test`, "the listener or the callback" |
| In Python, a step that was cancelled, as by `asyncio.wait_for`, still committed if the function caught the timeout and went on. | review | Fail the scope of a step or a call that is interrupted | `sdk/python/test`, `test_a_step_that_is_cancelled` |
| In Python, a function that returned an asynchronous generator, or under asyncio a coroutine, was reported as committed without having run. | review | Refuse it, as a plain generator is | `sdk/python/test`, `test_a_function_whose_work_has_not_run` |
| In Java, `getConnection` on a statement or on metadata, and `unwrap`, returned the pooled connection itself. If that was kept, its statements ran in the next borrower's transaction. | review | Wrap those objects, and do not pool a connection that has been unwrapped | `sdk/java/test -Dtest='ClientTest#aConnectionThatIsKept*'` |
| In Java, a statement that had been made before the transaction, on a connection of the wrapped data source, ran inside it and committed at once. It stayed after an abort. | review | Refuse it, as a new statement is | `sdk/java/test -Dtest='ClientTest#aStatementFromBefore*'` |
| After `rotate-ca --finish`, neither `replace` nor `revoke --force` by name revoked the external certificates of an acceptor's machine that was itself a replacement. Its generation had left the ledger. | review | Also take the generation from the list of acceptors | `go test ./internal/ops/provision -run LedgerHasForgotten` |
| `revoke` accepted the key of an external issuer's root, and shut nobody out. | review | Refuse it, and say what to do | `go test ./internal/config -run RootOfAnExternalIssuer` |

## Fixed between ea3cd28 and 28b0bb78

This was the changelog's list. [Each has a file](bugs/README.md).

- Told commits were lost if a store was once served with another cluster's profile, or if its PostgreSQL database was moved by a dump under a running service.
- In PostgreSQL, a handler's deferred triggers ran without its role and settings under `Exec` or with a key, and a read beside a transaction ran with that transaction's.
- In MariaDB, joined connections could commit each other's user variables, a failed `INSERT` could undo a bulk load, and a prepared statement read a rounded `FLOAT`.
- In the reservation store, the parts of one batch could together pass a limit that a `Custom` or a trigger checked. Such a batch is now slower. After a logical restore, a held key with an enum in it could be taken twice.
- In Java, a pool's `autosave` was dropped, and a result set from before a transaction could write outside it. In the libraries, a read could see what closing another connection had rolled back.
- The reservation store declined good parts when others in their batch failed. `mariadb-dump` stopped a service, and a paused relay could stop the outbox.
- In Java, an abort undid the writes of a `ForkJoinPool`'s tasks that its thread had run while it waited.
- Through the agent, a pool for another server's database of the same name wrote to the agent's, and a pool's empty setting or `extra_float_digits` was dropped, as was one that only an extension or a parameter's default reads. Python and TypeScript kept a pool's old settings after `ALTER ROLE`, and a joined handler's `Decline` gave a 500 that did not abort the try.
- In PostgreSQL, a jump of the server's clock could hide a routine's lost write to a locked row. So each vote takes one more round trip, and the reservation store runs a step twice if it may reach code that catches every error. A routine that caught `query_canceled` could lose its write there too.
- In PostgreSQL, a migration during joined work could lose a setting or a write, and some calls of an unknown extension were not refused. `postgres.Open` now refuses a pooler that drops its settings.
- While an acceptor was away, slow stores or an acceptor that was cut off from the services held locks for over five seconds. So did a failover with round trips of 600 ms. A service whose store has been slow now stops a handler sooner, but leaves it 2.2 s.
- A transaction from an epoch that no acceptor in reach had heard of was refused for want of a majority. It is now refused as stale.
- Half of a joined handler could commit in an Express application behind the middleware, in another copy of Express, or in a callback of `param`. Through the agent, more spellings of a reset gave the agent's `DateStyle` or role.
- Half of a joined handler could commit under Koa or a bundled Fastify, or in Go if middleware answered while it was still running. Through the agent, `DateStyle` set to `'default'` gave the agent's value.
- In the libraries, half of a joined handler could commit if its server error was overwritten, or if Express never answered its error. In Python, more kinds of middleware in front are kept from writing.
- `Await` could wait for a missing acceptor, although its client had just been told that the transaction committed.
- While one acceptor's disk was nearly full, a stall of 35 ms at another had new transactions refused as *busy*. If another's disk hung for good, none was refused, and the first could fill.
- In MariaDB, the store overlooked a line of SQL that followed an empty `--` comment, an `UPDATE` after `SET STATEMENT` or `mysql.Patiently`, and some unusual spellings. A write to a MyISAM table could then survive an abort. Both SQL stores now refuse the rare spellings that they cannot be sure of.
- In MariaDB, the store gave no votes after a switchover that left the old primary's connections open. In PostgreSQL, `pg_logical_emit_message` was undone beside a handler's own open transaction.
- In MariaDB, a trigger, a package, a text of `EXECUTE` or `SQL%ROWCOUNT` could get a wrong count for the statement before it.
- In MariaDB, a step or a joined statement that met a lock could commit wrong values of `LAST_INSERT_ID()` or of a user variable. `DELETE IGNORE` could skip a row whose child was locked, and any `DELETE` that had met a lock could do nothing if the server was slow. A handler could commit half of a procedure that met a lock after it had returned rows.
- In PostgreSQL, a function that catches every error could give a wrong answer beside the handler's open transaction, if it locked a row. A short write could keep an embedded store from opening.
- A replaced machine that returned could have one service apply a transaction that another had discarded and forgotten, or that a client had been told was aborted. That answer now waits for one of its services, if the transaction is older than a replacement.
- A service that had accepted such a machine's commit could still discard its part, as after the retention. It now keeps the part, and logs an error.
- A client that looked up 16,384 invented ids could keep `force` from committing any disputed abort of their epoch.
- After such a flood, a lying service could have `force` overrule an abort once the retention had passed, or fill an acceptor's memory with disputes.
- After a majority of disks were lost, a client's lookup kept `retire` waiting, and so did a service that had voted no. `force` was refused for a part whose list a successor had lost.
- A successor that lost every disk forgot the groups that it answers for. The authority's file now lists them, and `add` or `retire` reminds it.
- Around a retirement, one group could tell a client *aborted* while an operator had the other commit a disputed abort.
- After every disk had lost its last writes, a commit could be called aborted though a service that had applied it was up, or only slow. So could one that a replaced machine had made. One service's credential could occupy an acceptor.
- In MariaDB, a write survived an abort if its table had just become MyISAM. In PostgreSQL, a joined call lost a setting behind an operator, a cast or a policy, or if its service died as it voted. Each MariaDB statement now takes another round trip, and a joined vote in PostgreSQL another flush.
- A copy of a store took half of its original's work. `Await` confirmed parts that a restored store had lost. A name that a stolen key had taken could not be freed by revoking it. A routine rotation or a revocation let in a former store, a known copy or another cluster's store, and ended a dispute.
- A client could make two transactions with one id. A lying service could have `force` overrule an abort, and a retired group's successor took the opposite order.
- Middleware in front of Keelwright's could write outside the transaction. A joined call could get another connection's last insert id, or lose a setting that a routine made.
- A joined handler that threw, panicked or timed out could commit its first half, if its caller ignored the answer. A status of 408, or of 500 or more, now aborts the try, as do the like codes of gRPC. Upgrade an agent and its library together, or their joined calls fail.
- An HTTP handler that panicked could commit its first half, if middleware recovered. After a change between the two PostgreSQL stores, idempotency keys expired within minutes.
- After every disk of a group was lost, nothing named the parts that had to be forced. A service now logs each part that it has held for ten seconds.
- A string that held `keelwright:trusted`, or another `sql_mode` or `standard_conforming_strings`, could get SQL past the stores unread.
- The reservation store could delete the wrong row on an abort, or vote for a part whose commit or abort would fail.
- A restored, emptied, doubled or lying store could change an outcome. A restored store now keeps a part whose outcome has expired, for `keelwright force`.
- A joined call could commit twice or by halves after a cut reply, and interceptors, executors and earlier connections could write outside the transaction, in all four languages.
- The SQL stores could commit half a part, vote on a server that does not sync, pass a session's state to the next transaction, or vote for a part that they could not finish.
- In PostgreSQL, a large object or a notification that a `SELECT` made beside the handler's open transaction was dropped with no error. It now waits, as a write does.
- In a joined call, a function's write could be dropped with no error, in a read-only transaction or beside another.
- In PostgreSQL, a routine that catches every error could lose its write to a locked row if it was new, or in a cast, a domain, another language or a renamed table.
- In the reservation store, a trigger or a default that catches every error could lose its write to a locked row. In a joined call, `SET CONSTRAINTS` outlasted its transaction.
- A routine that catches every error could swallow MariaDB's refusal of its `ROLLBACK`, or either database's lock time-out, so that half of its change committed.
- The PostgreSQL store now cancels a wait for a lock itself, so that no routine can hide one or decline for it. It opens one more connection for that.
- In PostgreSQL, joined SQL that reaches a function in C is refused, since that could lose a setting, unless its extension is a well-known one or it is marked `keelwright:trusted`. A transaction gets a conflict if a migration brings such code into its reach while it runs.
- In the reservation store, a trigger that catches every error could decline a part for a row that was only locked.
- Inside a transaction, a TypeScript pool lost the type parsers that its listeners had set, and every library lost its `application_name`.
- In PostgreSQL, maintenance of two of the store's tables at once could keep a dead replica's parts held. So could maintenance that began during a review, in MariaDB too.
- The reservation store did nothing on PostgreSQL 18. The outbox could publish one key's events out of order.
- Acceptors and the embedded store deleted files that looked damaged. Acceptors now set them aside, and refuse new work before a needed disk fills; see `keelwright_disk_spare_bytes`.
- `replace` could give away one disk too many, and `force` could report success too early, or twice with opposite outcomes.
- A revocation could be undone from an old copy of the authority, or by returning to an earlier CA. The commands could print a private key.
- A cluster from the Helm chart could keep locks after one lost disk.
- Locks or answers took over five seconds with hundreds of services on a starved machine, on long links and slow disks, after a silent database failover, and while an acceptor was away.
- Locks could take over five seconds on long links when a coordinator died or restarted at once.
- While an acceptor was away and a service was slow, the other acceptors could outbid each other without end.
- A used ticket could run its handler again at the same replica.
- Locks or answers could take more than five seconds after a blackout, behind a coordinator that was cut off, after a late submission, or when handlers hung together in MariaDB.
- A replica that was cut off in the middle of a round trip to PostgreSQL kept its row locks until TCP gave up.
- A restarted service could keep its locks for a transaction of a group that had retired.
- Exchanging a key could cause brief refusals, because the old session ended before the new one began.
- If an acceptor died while an epoch was being closed, the others could not trim their logs, and their disks grew.

package main

import "slices"

// A bug is a few edits that together break one rule.
type bug struct {
	name, what string
	edits      []edit
}

// An edit replaces text that occurs exactly once in a package and those below it, tests aside.
type edit struct{ pkg, old, new string }

const (
	protocol  = "internal/protocol"
	log       = "internal/storage/wal"
	store     = "store/embedded"
	steps     = "internal/steps"
	client    = "internal/client"
	shardHost = "internal/shard/host"
	service   = "internal/service"
)

var bugs = slices.Concat(basicBugs, identityBugs, shownBugs, homeBugs, recordBugs, recoveryBugs, silenceBugs, leftOutBugs, runBugs, evenBugs, seatBugs, stepsBugs, shardBugs, awaitBugs, restoreBugs, pauseBugs, shortcutBugs, admissionBugs)

var basicBugs = []bug{
	// Paxos.
	{"answer-before-sync", "An acceptor answers before its write is on disk.", []edit{
		{protocol, "dl.unsynced = append(dl.unsynced, pendingSync{index: dl.written, to: to, more: int32(transactions - 1), reply: m})\n\tdl.sharing += transactions - 1", "dl.peers.send(to, m)"},
	}},
	{"quorum-of-f", "F acceptors make a quorum.", []edit{
		{protocol, "return a.Intact-a.LeftOut > a.Size/2", "return a.Intact-a.LeftOut >= a.Size/2"},
	}},
	{"first-vote-commits", "One prepared vote is enough to commit.", []edit{
		{protocol, "p.prepared == p.everyService()", "p.prepared != 0"},
	}},
	{"promise-broken", "An acceptor accepts below the ballot that it promised.", []edit{
		{protocol, "case p.Ballot.Less(in.Promised(d)):", "case p.Ballot.Less(in.closingPromised):"},
		{protocol, "!p.Ballot.Less(in.Promised(d)),", "true,"}, // or an assertion would stop it
	}},
	{"accepted-value-ignored", "Phase 1 ignores what was accepted before.", []edit{
		{protocol, "value := p.accepted()", "value := protocol.Undecided"},
	}},
	{"no-takeover", "Nobody runs a ballot for a dead coordinator.", []edit{
		{protocol, "case len(c.parts) == 0 && tk.now < c.graceUntil:", "case len(c.parts) == 0:\ntk.yield(c, tk.now+tk.backOff(c))\ncase false:"},
	}},

	// Closing and expiry.
	{"seal-ignored", "A promise to a closer does not bind an epoch's transactions.", []edit{
		{protocol, "return protocol.Higher(in.closingPromised, c.Promised)\n\t}\n\treturn in.closingPromised", "return c.Promised\n}\nreturn protocol.Ballot{}"},
	}},
	{"lists-merged", "A closer merges an accepted list with other answers.", []edit{
		{protocol, "if p.Accepted == latest {", "if true {"},
	}},
	{"list-dropped-early", "A list expires while a participant still needs it.", []edit{
		{protocol, "x.settledBelow(name, revoked) <= n", "false"},
	}},

	// Disks.
	{"log-never-syncs", "The log writes a batch and does not sync it.", []edit{
		{log, "return f.SyncData()", "return nil"},
	}},

	// Participants.
	{"sync-covers-later-prepare", "A sync counts for a prepare that returned after it began.", []edit{
		{protocol, "p.Now, p.inSync = now, false", "p.SyncBegan()\np.Now, p.inSync = now, false"},
	}},
	{"vote-before-sync", "A participant votes before its prepare is on disk.", []edit{
		{protocol, "p.unsynced.prepared = append(p.unsynced.prepared, s)", "p.cast(s, protocol.Vote{Prepared: true})"},
	}},
	{"timer-releases-lock", "A participant that hears nothing for a second aborts.", []edit{
		{protocol, "p.AskInTurn(&tx.Route, p.ask(tx))", "p.onDecision(protocol.Decision{ID: tx.id, Outcome: protocol.Aborted})"},
	}},
	{"store-never-syncs", "The embedded store's Sync does nothing.", []edit{
		{store, "_, err := db.log.SyncHolding(hold)", "_, err := hold, error(nil)"},
	}},

	// A store's part in recovery.
	{"veto-ignored", "Prepare holds a part that has been vetoed.", []edit{
		{store, "return true, keelwright.ErrVetoed", "return false, nil"},
	}},
	{"veto-during-prepare-ignored", "Prepare looks for a veto only before it runs the handler.", []edit{
		{store, "if done, err := db.answered(req.Part); done {", "if done, err := db.answered(req.Part); done && err != keelwright.ErrVetoed {"},
	}},
	{"veto-not-logged", "A veto does not survive a crash.", []edit{
		{store, "recordVeto), part)\n\t\tdb.append(db.scratch)", "recordVeto), part)"},
	}},
	{"veto-read-as-commit", "A veto that is read back from the tables passes for a commit.", []edit{
		{store, "{ parts.add(digest, string(service), state) }", "{ parts.add(digest, string(service), min(state, keelwright.PartCommitted)) }"},
	}},
	{"commit-vetoed", "Recover vetoes a part that has committed.", []edit{
		{store, "case state == unknown:", "default:"},
	}},
	{"forgotten-vetoed", "Recover vetoes a part below the floor, which may have committed.", []edit{
		{store, "case err != nil:\n\t\treturn keelwright.Record{}, err", "case err != nil && err != keelwright.ErrForgotten:\nreturn keelwright.Record{}, err"},
	}},
	{"register-not-logged", "A register does not survive a crash.", []edit{
		{store, "db.append(appendRegister(appendPart([]byte{recordRegister}, part), raised))", ""},
	}},
	{"register-not-checkpointed", "A register is lost when the log is trimmed.", []edit{
		{store, "db.pending.set(appendPart([]byte{keyRegister}, tx.part), appendRegister(nil, r))", ""},
	}},
	{"register-falls", "A lower ballot overwrites a higher one in a register.", []edit{
		{store, "raised := tx.register.Raise(raise);", "raised := raise;"},
	}},
	{"register-dropped-by-abort", "An aborted part can be prepared again, with an empty register.", []edit{
		{store, "db.fence.add(tx.part, keelwright.PartVetoed)", ""},
	}},
	{"roster-not-saved", "A held part has no roster.", []edit{
		{store, "tx.run(recordPrepare, req.Roster,", "tx.run(recordPrepare, nil,"},
	}},
	{"lost-part-unreported", "The commit of a part that the store has lost succeeds.", []edit{
		{store, "case state != keelwright.PartHeld:\n\t\t\treturn keelwright.ErrLost", "case state != keelwright.PartHeld:\nreturn nil"},
	}},
	{"stored-epoch-taken-for-new", "After a restart, the last epoch in the tables is taken to be empty.", []edit{
		{store, "f.highest[e.Series] = e.Number\n", "f.highest[e.Series] = max(e.Number, 1) - 1\n"},
	}},
	{"stored-fence-ignored", "An epoch that is not in memory is taken to have no commits or vetoes.", []edit{
		{store, "state != unknown || ef.complete", "true"},
	}},

	// The traps, numbered as in internal/protocol/testdata.
	{"trap1-no-fence", "A prepare repeated after the commit is applied again.", []edit{
		{store, "db.fence.add(tx.part, keelwright.PartCommitted)", ""},
	}},
	{"trap1-no-floor", "The same, once the fence has been pruned.", []edit{
		{store, "case db.fence.forgot(part.Tx.Epoch()):", "case false:"},
	}},
	{"trap2-stranded-lock", "An abort that overtakes its prepare leaves the lock behind.", []edit{
		{protocol, "case no == nil:\n\t\tp.abandon(s)", "case no == nil:\np.remove(s)"},
		{protocol, "case p.reviewed && !p.strays[part]:", "case p.reviewed:"}, // or a review would find it
	}},
	{"trap3-pruned-recreated", "A late message recreates a pruned transaction.", []edit{
		{protocol, "if s.Dropped.Has(id.Epoch.Number) {\n\t\treturn protocol.Expired,", "if false {\nreturn protocol.Expired,"},
		{protocol, "case n >= s.Reach, s.Closed.Has(n) &&", "case n >= s.Reach, s.Closed.Has(n) && !s.Dropped.Has(n) &&"},
	}},
	{"trap4-no-record-aborts", "An acceptor with no record of a transaction says that it aborted.", []edit{
		{protocol, "c.graceUntil = rs.now +", `if !c.epoch.Knows(m.ID.Digest) {
			rs.net.Send(from.peer, protocol.Decision{ID: m.ID, Outcome: protocol.Aborted})
		}
		c.graceUntil = rs.now +`},
	}},
	{"trap4-expired-aborts", "A client is told that an expired transaction aborted.", []edit{
		{protocol, "d := protocol.Decision{ID: id, Outcome: protocol.Expired}", "d := protocol.Decision{ID: id, Outcome: protocol.Aborted}"},
	}},
	{"trap5-settled-before-sync", "A participant gives up an outcome before its own commit is on disk.", []edit{
		{protocol, "p.unsyncedClaim = append(claim, holdsIn...)", "p.syncingClaim = claim\np.settleSynced()"},
	}},
	{"trap6-copy-refused", "A resent copy is refused while the first may commit.", []edit{
		{protocol, "refusal != nil && !m.Again && c == nil", "refusal != nil && c == nil"},
		{protocol, "if e.copies--; e.copies != 0 ||", "if e.copies--; false ||"},
		{protocol, "if !e.refusable() {\n\t\t// It does not", "if false {\n\t\t// It does not"},
	}},
	{"trap7-unsynced-promise", "A phase 1 answer reports what is not on disk yet.", []edit{
		{protocol, "vt.log.reply(from, answer)\n}", "vt.peers.send(from, answer)\n}"},
	}},
	{"trap7-driver-promises-unsynced", "A coordinator promises as promptly as it answers an empty probe.", []edit{
		{protocol, "answer.Driving && answer.Promised.IsZero() && ", "answer.Driving && "},
	}},
	{"trap7-unsynced-repeat", "A repeated Phase2a is answered before the first is on disk.", []edit{
		{protocol, "fallthrough\n\tcase paxos.Repeat:\n\t\tvt.log.reply(", "vt.log.reply(from, protocol.Phase2b{ID: m.ID, Ballot: m.Ballot, Aborted: m.Votes.Aborted != 0})\ncase paxos.Repeat:\nvt.peers.send("},
	}},
}

package reserve_test

import (
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// A part has claimed quay 1, and taken 3 of the 10 at quay 2. A change that is refused does no harm.
func TestAnAbortIsRightWhateverHasChangedSinceTheVote(t *testing.T) {
	for name, c := range map[string]struct{ bug, change string }{
		"control":                        {"", `ALTER TABLE quays ADD note text`},
		"the counter was widened":        {"limit-8", `ALTER TABLE quays ALTER n TYPE bigint`},
		"triggers were off for a moment": {"open-16", `ALTER TABLE quays DISABLE TRIGGER USER; ALTER TABLE quays ENABLE TRIGGER USER`},
		// 28b0bb78 saved no origin.
		"keys were rewritten under an earlier release's part": {"open-4", `UPDATE keelwright_reserved
			SET effects = ARRAY['{"claim quays(id;n;)": [["1", "7"]], "take quays.n(id)": [["2", 3, 0]]}'::jsonb]; ALTER TABLE quays ALTER id TYPE int USING id - 1`},
		// Its routines tell the guards nothing.
		"an earlier release has made its routines": {"open-19", `DO $$ BEGIN EXECUTE (
			SELECT regexp_replace(pg_get_functiondef(oid), 'keelwright[.](part|changing)', 'keelwright.unused', 'g') FROM pg_proc
			WHERE pronamespace = current_schema()::regnamespace AND starts_with(proname, 'keelwright_step_')); END $$`},
	} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); c.bug != "" {
				knownbug.Fails(t, c.bug)
			}
			h := emptyHarbor(t)
			h.Do(quayTable, `INSERT INTO quays VALUES (2, 10)`)
			h.serve(func(hold *reserve.Hold, id string) { claimQuay(hold, id); hold.Take(quayRoom, 3, 2) }, quays, quayRoom)
			h.ok(h.send(1, "1"))
			t.Log("the change got", h.try(c.change))
			if c.bug == "open-4" { // only a new replica reads the part from the log
				h.serve(claimQuay, quays, quayRoom)
			}
			h.ok(h.abort(1))
			h.wantNumber(`SELECT sum(n) FROM quays`, 10)
		})
	}
}

func TestAHeldInsertKeepsItsKeyInEveryReplicationRole(t *testing.T) {
	intrude := func(t *testing.T, role string) {
		h := emptyHarbor(t)
		h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`)
		h.serve(ticket, tickets)
		h.ok(h.send(1, "1"))
		h.want(h.try(`SET LOCAL session_replication_role = `+role+`; INSERT INTO tickets VALUES (1)`), errFailed, heldNow)
		h.ok(h.commit(1))
	}
	t.Run("control", func(t *testing.T) { intrude(t, "origin") })
	t.Run("replica", func(t *testing.T) {
		knownbug.Fails(t, "open-5")
		intrude(t, "replica")
	})
}

func TestAJoinedCallIsTurnedAwayFromAReplicaThatLacksItsWork(t *testing.T) {
	callAfter := func(t *testing.T, first keelwright.WorkInfo) {
		h := newHarbor(t)
		work, err := h.store.Begin(t.Context(), "yard", first)
		h.ok(err)
		defer work.Discard()
		_, err = h.replica().Begin(t.Context(), "yard", keelwright.WorkInfo{Joined: true})
		h.want(err, keelwright.ErrElsewhere, "")
	}
	t.Run("control", func(t *testing.T) { callAfter(t, keelwright.WorkInfo{Joined: true}) })
	t.Run("after a step", func(t *testing.T) {
		knownbug.Fails(t, "sql-1014")
		callAfter(t, keelwright.WorkInfo{})
	})
}

package postgres

import (
	"fmt"

	"github.com/keelwright/keelwright"
)

// A routine that was made after the work began, and was dropped or replaced before the vote, leaves nothing in the catalog to judge.
// But it leaves two traces in the session's caches, and the server counts the reads that fill those.
//
//   - Any change to any routine in the database drops all that the session knows of which routines have a given name. So it has
//     to read the catalog to look up a name again. The name that is used here is one that nothing else looks up.
//   - To run a routine that is new or changed, the session has to read it by its oid.
//
// Each is common by itself: the first in any migration, and the second whenever a connection first uses a function. Both together are a conflict.
//
// A session that falls behind a burst of changes, to any table in any database of the server, drops all of its caches. That leaves both traces,
// and may happen on every try. So it counts only if this database's code has changed too, or if a write may have been refused unseen.
// It shows in that the session has forgotten a schema's name too.
const (
	readsByRoutineName = `pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_proc_proname_args_nsp_index'::pg_catalog.regclass)`
	readsBySchemaName  = `pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_namespace_nspname_index'::pg_catalog.regclass)`

	// lookUpNames gives, for each name, the count of reads before and after, with a value between them.
	lookUpNames = `SELECT ` + readsByRoutineName + `, pg_catalog.to_regproc('pg_catalog.keelwright_no_such_routine'), ` + readsByRoutineName + `,
		` + readsBySchemaName + `, pg_catalog.to_regnamespace('keelwright_no_such_schema'), ` + readsBySchemaName

	// routineUse gives the count of reads by oid, and that of the session's own changes.
	routineUse = `SELECT pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_proc_oid_index'::pg_catalog.regclass),
		pg_catalog.pg_stat_get_xact_tuples_inserted(t) + pg_catalog.pg_stat_get_xact_tuples_updated(t) + pg_catalog.pg_stat_get_xact_tuples_deleted(t)
		FROM (VALUES ('pg_catalog.pg_proc'::pg_catalog.regclass)) AS routines (t)`

	// The summary reads by oid too, so it is outside the stretch that is counted. It also has the session take in what others have changed.
	catalogAtBegin = beforeCatalog + `; ` + lookUpNames + `; SELECT ` + routinesVersion + `; ` + routineUse + `; ` + afterCatalog
	catalogAtVote  = beforeCatalog + `; ` + routineUse + `; SELECT ` + routinesVersion + `; ` + lookUpNames + `; ` + afterCatalog
)

// A glance is what one of those returns.
type glance struct {
	version          string
	reads, ownWrites string
	hadForgotten     bool // the routine's name
	hadDroppedAll    bool
}

const glanceValues = 9

func glanceAtBegin(row []string) glance {
	return glance{version: row[6], reads: row[7], ownWrites: row[8]}
}

func glanceAtVote(row []string) glance {
	return glance{reads: row[0], ownWrites: row[1], version: row[2], hadForgotten: row[3] != row[5], hadDroppedAll: row[6] != row[8]}
}

var errFleeting = fmt.Errorf("postgres: %w: a routine in the database was changed while the transaction ran, and it may have used that one", keelwright.ErrConflict)

// checkSince spares work that has changed routines itself, which would otherwise never commit.
func (g glance) checkSince(began glance, ranBeside bool) error {
	if g.hadDroppedAll && g.version == began.version && !ranBeside {
		return nil
	}
	if g.hadForgotten && g.reads != began.reads && g.ownWrites == began.ownWrites {
		return errFleeting
	}
	return nil
}

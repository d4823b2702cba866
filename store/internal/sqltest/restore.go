package sqltest

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// A Backup has a copy of each of a database's tables, in another database of the same server.
type Backup struct {
	db     *Database
	name   string
	tables []string
}

// Backup copies all the tables. In PostgreSQL they are of one moment.
func (db *Database) Backup() Backup {
	b := Backup{db: db, name: db.name + "_backup"}
	rows, err := db.Query(`SELECT table_name FROM information_schema.tables
		WHERE table_type = 'BASE TABLE' AND table_schema = '` + db.name + `'`)
	Check(db.t, err)
	for rows.Next() {
		var table string
		Check(db.t, rows.Scan(&table))
		b.tables = append(b.tables, table)
	}
	Check(db.t, rows.Err())
	db.Do(`CREATE SCHEMA ` + b.name)
	Check(db.t, b.forEachTable(db.dialect.Either(`CREATE TABLE $copy AS TABLE $table`,
		`CREATE TABLE $copy LIKE $table; INSERT INTO $copy SELECT * FROM $table`)))
	return b
}

// These are ways to put a table back. PostgreSQL has the first two, and the other servers have all.
const (
	ByDeleting   = `DELETE FROM $table; INSERT INTO $table SELECT * FROM $copy`
	ByTruncating = `TRUNCATE $table; INSERT INTO $table SELECT * FROM $copy`
	ByDropping   = `DROP TABLE $table; CREATE TABLE $table LIKE $copy; INSERT INTO $table SELECT * FROM $copy`
	ByRenaming   = `RENAME TABLE $table TO $table_old, $copy TO $table`
	ByReplacing  = `REPLACE INTO $table SELECT * FROM $copy`
)

// Restore puts every table back, in one transaction if the server allows that.
func (b Backup) Restore(way string) error { return b.forEachTable(way) }

func (b Backup) forEachTable(statements string) error {
	tx, err := b.db.Begin()
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if b.db.dialect.Kind == localdb.Postgres { // as a restore does, so that no trigger runs
		if _, err := tx.Exec(`SET LOCAL session_replication_role = replica`); err != nil {
			return err
		}
	}
	for _, table := range b.tables {
		named := strings.NewReplacer("$table", table, "$copy", b.name+"."+table).Replace(statements)
		// Outside a transaction, the store may have written a row of its own since the table was emptied.
		named = strings.ReplaceAll(named, "INSERT", b.db.dialect.Either("INSERT", "INSERT IGNORE"))
		for statement := range strings.SplitSeq(named, ";") {
			if _, err := tx.Exec(statement); err != nil {
				return err
			}
		}
	}
	return tx.Commit()
}

// A markless store can keep its service from raising a mark, and so from the routine check that follows each.
type markless struct {
	keelwright.WorkStore
	raising sync.Mutex
}

func (m *markless) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	m.raising.Lock()
	defer m.raising.Unlock()
	return m.WorkStore.Forget(ctx, floors)
}

func (m *markless) holdMarks() (resume func()) {
	m.raising.Lock()
	return sync.OnceFunc(m.raising.Unlock)
}

// NoVoteFollowsARestore puts the tables back under a running service, to just before its last commit. That loses no
// mark, and the next is not due.
func (d *Dialect) NoVoteFollowsARestore(t *testing.T, ways ...string) {
	for _, way := range append(ways, "") {
		name, _, _ := strings.Cut(way, " ")
		if way == "" {
			name = "control"
		}
		t.Run(name, func(t *testing.T) { d.AsService().noVoteFollowsARestore(t, way) })
	}
}

func (d *Dialect) noVoteFollowsARestore(t *testing.T, way string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, db := keelwrighttest.New(t), d.Database(t)
	store := &markless{WorkStore: db.Store().(keelwright.WorkStore)}
	service, err := keelwright.Start(ctx, cluster.ServiceProfile("vessel"), store)
	Check(t, err)
	defer service.Close()
	cluster.Await("vessel")
	commit := func(key string) error {
		ops := []keelwright.Op{{Service: "vessel", Payload: []byte(key)}}
		_, err := cluster.Client().Exec(ctx, ops, keelwright.ReadYourWrites())
		return err
	}
	Eventually(t, "it commits", func() bool { return commit("first") == nil })

	resume := store.holdMarks()
	defer resume()
	backup := db.Backup()
	Eventually(t, "it commits after the backup", func() bool { return commit("lost") == nil })
	if way == "" {
		Eventually(t, "it commits again", func() bool { return commit("next") == nil })
		return
	}
	err = backup.Restore(way)
	for err != nil && strings.Contains(err.Error(), "deadlock detected") { // PostgreSQL has undone it all
		err = backup.Restore(way)
	}
	Check(t, err)
	if _, err := cluster.Client().Commit(ctx, keelwright.Op{Service: "vessel"}); err == nil {
		t.Error("tables that lack a commit have taken new work")
	}
	resume()
	if err := service.Wait(); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("the service ended with %v", err)
	}
}

package sqltest

import (
	"context"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// AKeyCommitsOnceThoughAReplicaHasAnotherDatabase starts a replica with the wrong connection string. That leads to an
// empty database, or to one that has the first's floors and identity, as a copy would.
func (d *Dialect) AKeyCommitsOnceThoughAReplicaHasAnotherDatabase(t *testing.T) {
	for _, name := range []string{"control, one database", "two databases", "a copy"} {
		t.Run(name, func(t *testing.T) {
			shared := name == "control, one database"
			cluster, db := keelwrighttest.New(t), d.Database(t)
			profile := cluster.ServiceProfile("vessel")
			original := db
			for replica := range 2 {
				if replica == 1 && !shared {
					db = d.Database(t)
				}
				store, err := d.Open(t.Context(), db.DSN)
				Check(t, err)
				defer store.Close()
				if replica == 1 && name == "a copy" {
					original.copyFloors(db)
				}
				service, err := keelwright.Start(context.Background(), profile, store)
				if err == nil {
					defer service.Close()
					select {
					case err = <-Go(service.Wait):
					case <-time.After(time.Second):
					}
				}
				if err != nil && (replica == 0 || shared) { // to refuse the other database is right
					t.Fatal(err)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			firsts := 0
			for range 40 {
				result, err := cluster.Client().Exec(ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", "order-1"))
				if err == nil && !result.Repeated {
					firsts++
				}
			}
			if firsts != 1 {
				t.Errorf("of 40 tries with one key, %d committed", firsts)
			}
		})
	}
}

func (db *Database) copyFloors(to *Database) {
	rows, err := db.Query(`SELECT series, below FROM keelwright_floor`)
	Check(db.t, err)
	defer rows.Close()
	for rows.Next() {
		var series, below []byte
		Check(db.t, rows.Scan(&series, &below))
		to.Do(`INSERT INTO keelwright_floor VALUES (` + to.bytes(series) + `, ` + to.bytes(below) + `)`)
	}
	Check(db.t, rows.Err())
}

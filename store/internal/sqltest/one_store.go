package sqltest

import (
	"context"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// AKeyCommitsOnceThoughAReplicaHasAnotherDatabase starts a replica with the wrong connection string.
func (d *Dialect) AKeyCommitsOnceThoughAReplicaHasAnotherDatabase(t *testing.T) {
	for name, shared := range map[string]bool{"control, one database": true, "two databases": false} {
		t.Run(name, func(t *testing.T) {
			cluster, db := keelwrighttest.New(t), d.Database(t)
			profile := cluster.ServiceProfile("vessel")
			for replica := range 2 {
				if replica == 1 && !shared {
					db = d.Database(t)
				}
				store, err := d.Open(t.Context(), db.DSN)
				Check(t, err)
				defer store.Close()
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

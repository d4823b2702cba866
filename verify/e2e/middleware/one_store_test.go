package middleware_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestAKeyCommitsOnceThoughItsServiceHasOpenedASecondDatabase(t *testing.T) {
	for name, databases := range map[string]int{"control, one database": 1, "two databases": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := keelwrighttest.New(t)
			w := &world{t, httpProtocol, cluster, cluster.Dial(cluster.ClientProfile("desk")), make(chan string, 1000)}
			profile := must(os.ReadFile(w.cluster.ServiceProfile("desk")))
			for range databases {
				db, _, err := postgres.OpenDB(w.Context(), w.newSchema(), keelwright.WithProfile(profile))
				check(err)
				w.Cleanup(func() {
					if err := db.Close(); databases == 1 || !errors.Is(err, keelwright.ErrWrongStore) {
						check(err)
					}
				})
			}
			w.cluster.Await("desk")
			billing := w.start("billing", 1, record)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			firsts := 0
			for range 40 {
				result, err := w.client.Run(ctx, func(ctx context.Context) error { return billing.call(ctx, "tea") },
					keelwright.Key("desk", "order 1"), keelwright.ReadYourWrites())
				if err == nil && !result.Repeated {
					firsts++
				}
			}
			var n int
			if check(billing.db.QueryRowContext(outside, `SELECT count(*) FROM orders`).Scan(&n)); n != 1 {
				t.Errorf("billing has %d charges under one key, and %d tries were told that they were the first", n, firsts)
			}
		})
	}
}

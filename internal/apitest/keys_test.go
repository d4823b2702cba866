package apitest_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
)

// A stranger guesses the key of the desk's order. The controls are a second credential of the desk's, and a service that shares its keys.
func TestOnlyItsOwnClientReadsTheResultUnderAKey(t *testing.T) {
	for name, c := range readers {
		t.Run(name, func(t *testing.T) {
			ctx, _ := dial(t)
			p := serve(t, 1, counter, c.opts...)
			book := func(name string) (keelwright.Result, error) {
				profile := t.TempDir() + "/client.toml"
				check(must(testCluster().Issuer.Client(name)).Save(profile))
				client := must(keelwright.Dial(ctx, profile))
				defer client.Close()
				return client.Exec(ctx, []keelwright.Op{p.op("slot")}, keelwright.Key(p.services[0], "order-1"), keelwright.ReadYourWrites())
			}
			first := must(book("desk"))
			again, err := book(c.second)
			if c.reads && (err != nil || !again.Repeated || again.ID != first.ID || string(again.Values[p.services[0]]) != "1") {
				t.Errorf("Exec = %+v, %v, want a repeat of %+v", again, err, first)
			}
			if !c.reads && (!errors.Is(err, keelwright.ErrUnknown) || !strings.Contains(err.Error(), "a client of another name") || again.ID != keelwright.ID{} || again.Values != nil) {
				t.Errorf("Exec = %+v, %v, want neither the id nor the result", again, err)
			}
			p.wantCount(t, 0, "slot", 1)
		})
	}
}

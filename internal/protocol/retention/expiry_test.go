package retention_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

func TestAListOutlastsItsRetentionAndItsLastService(t *testing.T) {
	const closedAt = time.Minute
	x, s := retention.NewExpiry(), &protocol.Series{Reach: 1, Closed: protocol.Only(0)}
	revoked := func(key string) bool { return key == "stolen" }
	drops := func(uptime time.Duration) bool {
		s.Expired = x.Advance(s, uptime, time.Hour)
		n, ok := x.NextCandidate(s)
		return ok && x.MayDrop(s, n, protocol.List{Services: []string{"vessel", "yard"}}, revoked)
	}
	settle := func(service, key string) {
		x.Settle(protocol.ServiceFloor{Service: service, Below: 1, Key: key}, revoked)
	}

	if drops(closedAt) || drops(closedAt+time.Hour-1) || s.Expired != 0 {
		t.Fatal("it expired before the retention had passed")
	}
	if settle("vessel", "a"); drops(closedAt + time.Hour) {
		t.Fatal("it was dropped before the yard had settled")
	}
	if settle("yard", "stolen"); drops(closedAt + time.Hour) {
		t.Fatal("it was dropped on the word of a revoked credential")
	}
	if settle("yard", "b"); !drops(closedAt + time.Hour) {
		t.Fatal("it is kept, and nobody needs it")
	}
}

package shards

import (
	"context"
	"crypto/rand"
	"net/http"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/propagation"
)

// findsTheSecondShard reports whether a caller's joined calls are soon sent there, while the first answers none.
func findsTheSecondShard(inATry func(func(context.Context))) (found bool) {
	for began := time.Now(); !found && time.Since(began) < 15*time.Second; time.Sleep(50 * time.Millisecond) {
		inATry(func(ctx context.Context) {
			route := propagation.NewRoute(keelwright.By(ctx, customerIn(true)), keelwright.From(ctx), service)
			headers := http.Header{}
			route.SetHeaders("", headers.Set)
			found = headers.Get(propagation.ShardHeader) == "1"
			route.Again(propagation.Reply{Err: context.DeadlineExceeded})
		})
	}
	return found
}

func TestAClientsJoinedCallsFindTheNewOwnerWhileTheFormerIsDown(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	c := b.dial("desk")
	b.deposit(c, customerIn(true)+"/first")
	check(b.mover().Spread(b.ctx(), 2))
	check(b.served[0].Close())
	if !findsTheSecondShard(func(call func(context.Context)) {
		must(c.Run(b.ctx(), func(ctx context.Context) error { call(ctx); return nil }))
	}) {
		t.Error("every call went to the shard that is down")
	}
}

func TestAHandlersJoinedCallsFindTheOwnerWhileTheFirstShardIsDown(t *testing.T) {
	knownbug.Fails(t, "open-36")
	b := newBank(t, newEmbedded).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	check(b.served[0].Close())
	gateway := must(keelwright.Start(b.ctx(), b.cluster.ServiceProfile("gateway"), newEmbedded(t).open()))
	defer gateway.Close()
	b.cluster.Await("gateway")
	if !findsTheSecondShard(func(call func(context.Context)) {
		info := keelwright.WorkInfo{Client: "desk"}
		rand.Read(info.Name[:])
		ctx, joined, err := gateway.Join(b.ctx(), "gateway", info, 0)
		check(err)
		call(ctx)
		must(joined.End(nil))
	}) {
		t.Error("every call went to the shard that is down")
	}
}

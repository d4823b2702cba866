package server_test

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

var errConnectionBroke = errors.New("the connection broke")

// A doubtfulStore loses the answer to every Prepare, as when its database's connection breaks.
type doubtfulStore struct{ *embedded.DB }

func (s doubtfulStore) Prepare(ctx context.Context, req keelwright.Request) error {
	_ = s.DB.Prepare(ctx, req)
	return errConnectionBroke
}

// Begin says that work is meant to pass Prepare by.
func (s doubtfulStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	return s.DB.Begin(ctx, service, info)
}

// With an acceptor away, the others ask the store what it holds. They cannot tell a part whose answer was lost from one
// whose commit the absent acceptor has saved; see journal/a-held-part-is-a-vote.md.
func TestWhenAPreparesAnswerIsLostTheStoreHasTheLastWord(t *testing.T) {
	t.Parallel()
	g := found(t)
	g.start(0)
	g.start(1)
	g.start(2) // until the store has its name
	db := must(embedded.Open(g.Join("store"), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if err := tx.Add(string(req.Payload), 1); err != nil || string(req.Payload) == "agreed" {
			return err
		}
		return keelwright.Decline("sold out")
	}))
	defer db.Close()
	defer g.serve(doubtfulStore{db})()
	g.awaitServing(0, 1, 2)
	g.members[2].stop()
	g.awaitServing(0, 1)
	client := must(keelwright.Dial(g.within(patience), g.Client()))
	defer client.Close()

	for _, c := range []struct {
		handler string
		told    error
		applied int64
	}{{"agreed", nil, 1}, {"declined", keelwright.ErrAborted, 0}} {
		tx := must(client.Begin(g.Context(), keelwright.Op{Service: "yard", Payload: []byte(c.handler)}))
		if err := client.Submit(g.within(patience), tx); !errors.Is(err, c.told) {
			t.Errorf("the handler %s, and the client was told %v", c.handler, err)
		}
		if !g.releasedWithin(db, settleLimit) {
			t.Fatalf("the handler %s, and its lock is still held", c.handler)
		}
		if n := must(db.Count("yard", c.handler)); n != c.applied {
			t.Errorf("the handler %s, and its change was applied %d times", c.handler, n)
		}
	}
}

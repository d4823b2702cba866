//go:build linux

package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// The ways in which a joined handler can do less than its caller is led to think. No such run may commit.
const (
	handlerFailed   = "failed"
	handlerPanicked = "panicked"
	replyFailed     = "answered with a server error"
	leftOpen        = "left a database transaction open"
	notWrapped      = "had no wrapper"
	noContext       = "wrote with a bare context"
)

var waysToHalt = []string{handlerFailed, handlerPanicked, replyFailed, leftOpen, notWrapped, noContext}

func haltedBy(way string) string { return "handlers that " + way }

func haltedInEveryWay() (counts []string) {
	for _, way := range waysToHalt {
		counts = append(counts, haltedBy(way))
	}
	return counts
}

func (a application) halt(run, way string) string {
	a.record.add(event{Kind: halted, Booking: parseRun(run).work, Text: run, Cause: way})
	return way
}

// stopHalfway goes wrong in one of those ways, ignores every error, and answers as if all were well.
func (a application) stopHalfway(rw http.ResponseWriter, req *http.Request, payload []byte) {
	run := runOf(payload, a.name)
	way := a.halt(run, waysToHalt[rand.N(len(waysToHalt))])
	defer func() {
		recover() // as a framework's middleware would
		if way == replyFailed {
			rw.WriteHeader(http.StatusServiceUnavailable)
		}
		io.WriteString(rw, run)
	}()
	if way == notWrapped {
		a.db.ExecContext(req.Context(), insertion(run))
		return
	}
	kwhttp.Join(req, func(ctx context.Context) error {
		if way == leftOpen {
			tx, err := a.db.BeginTx(ctx, nil)
			if err == nil {
				tx.ExecContext(ctx, insertion(run))
			}
			return err
		} else if way == noContext {
			ctx = context.Background()
		}
		a.db.ExecContext(ctx, insertion(run))
		switch way {
		case handlerFailed:
			return errors.New("failed on purpose")
		case handlerPanicked:
			panic("panicked on purpose")
		}
		return nil
	})
}

package keelwright

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoreThatIsDownDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		p := &participant{ctx: context.Background(), options: options{logger: slog.New(slog.NewTextHandler(&log, nil))}}
		down := errors.New("the database is down")
		for range 500 {
			p.reportFailure(&job{kind: finishJob, err: down})
			p.reportFailure(&job{kind: recoverJob, err: down})
			p.reportFailure(&job{kind: finishJob, err: ErrLost})
		}
		time.Sleep(10 * time.Second)
		p.reportFailure(&job{kind: finishJob, err: down})
		for text, want := range map[string]int{"level=WARN": 11, "omitted=990": 1, "DATA LOST": 500} {
			if got := strings.Count(log.String(), text); got != want {
				t.Errorf("%d lines have %q, want %d", got, text, want)
			}
		}
	})
}

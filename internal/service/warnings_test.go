package service

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/api"
)

func TestAStoreThatIsDownDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		p := &Participant{ctx: context.Background(), logger: slog.New(slog.NewTextHandler(&log, nil))}
		down := errors.New("the database is down")
		for range 500 {
			p.reportFailure(&Job{kind: finishJob, err: down})
			p.reportFailure(&Job{kind: recoverJob, err: down})
			p.reportFailure(&Job{kind: finishJob, err: api.ErrLost})
		}
		time.Sleep(10 * time.Second)
		p.reportFailure(&Job{kind: finishJob, err: down})
		for text, want := range map[string]int{"level=WARN": 11, "omitted=990": 1, "DATA LOST": 500} {
			if got := strings.Count(log.String(), text); got != want {
				t.Errorf("%d lines have %q, want %d", got, text, want)
			}
		}
	})
}

package server

import (
	"log/slog"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// maxUnrecordedLines is how many such transactions are named in a minute, at each level. A real loss affects
// only the last moment's transactions, and the bound keeps a service that invents them from filling the log.
const maxUnrecordedLines = 2000

// An unrecordedLog tells the operator of the transactions whose records every acceptor may have lost.
type unrecordedLog struct {
	logger           *slog.Logger
	since            time.Time
	errors, warnings int
}

func (l *unrecordedLog) note(u acceptor.Unrecorded) {
	if time.Since(l.since) >= time.Minute {
		l.since, l.errors, l.warnings = time.Now(), 0, 0
	}
	count, log := &l.errors, l.logger.Error
	if u.AppliedBy == "" {
		count, log = &l.warnings, l.logger.Warn
	}
	if *count++; *count > maxUnrecordedLines {
		if *count == maxUnrecordedLines+1 {
			log("too many transactions had no record to name them all; see the lines above")
		}
		return
	}
	switch {
	case u.HeldBy != "":
		l.logger.Warn("a service says that it holds locks for a transaction whose epoch no acceptor knows. Either it has invented the transaction, or a majority of the disks have lost synced writes, and then only `keelwright force` can release the locks", "tx", u.ID.String(), "service", u.HeldBy)
	case u.AppliedBy == "":
		l.logger.Warn("a transaction of which no acceptor had a record was aborted, after a majority restarted or a machine was replaced. That is harmless unless their disks lost synced writes, in which case its client may have been told that it committed", "tx", u.ID.String())
	case u.Outcome == protocol.Committed:
		l.logger.Error("a service had applied a transaction of which no acceptor had a record. It was committed again, but a majority of the disks have lost synced writes, and other outcomes may be lost", "tx", u.ID.String(), "service", u.AppliedBy)
	default:
		l.logger.Error("an abort is disputed: a service says that it has applied its part or accepted its commit, but no acceptor had a record of that. Either it is lying, or a majority of the disks have lost synced writes, or a replaced machine has come back. Check each of the transaction's services. Any that still holds its part keeps its locks until `keelwright force` releases them", "tx", u.ID.String(), "service", u.AppliedBy)
	}
}

package server

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	spaceInterval = time.Second

	// reserveBytes is room for the pending transactions to end, at the peak rate. A small volume keeps a tenth.
	reserveBytes = 256 << 20
)

// watchSpace returns a function that tells the acceptor whether its disk is down to its reserve.
// That includes a third of the archive, since closing the spilled epochs takes about a quarter more.
func (s *server) watchSpace(st *state, archiveBytes func() uint64) func() error {
	wasLow := false
	return func() error {
		usage, err := s.dir.fs.GetDiskUsage(s.dir.path)
		if err != nil || usage.TotalBytes == 0 {
			return nil // the disk may work all the same
		}
		spare := int64(usage.AvailBytes) - int64(reserveOf(usage)+archiveBytes()/3)
		s.spareBytes.Store(&spare)
		low := spare < 0
		if low == wasLow {
			return nil
		}
		if wasLow = low; low {
			s.Logger.Error("the disk is nearly full; new transactions are refused while a majority needs it. Bring back any acceptor that is away, or enlarge the volume", "dir", s.dir.path, "free_bytes", usage.AvailBytes)
		} else {
			s.Logger.Info("the disk has room again", "dir", s.dir.path)
		}
		_, err = inTurn(context.Background(), st, func(now time.Duration, b *Incarnation) struct{} {
			b.Acceptor.SetLowOnSpace(now, low)
			return struct{}{}
		})
		return err
	}
}

func reserveOf(usage vfs.DiskUsage) uint64 { return min(reserveBytes, usage.TotalBytes/10) }

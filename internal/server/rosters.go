package server

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/retention"
	"github.com/keelwright/keelwright/internal/rosters"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/storage/archive"
	"github.com/keelwright/keelwright/internal/wire"
)

// This file keeps the records of package rosters in the archive, and reads them for `keelwright lost`.

// rostersKey is above the keys of every list. An earlier release neither reads nor drops what is there.
func rostersKey(number uint32) uint32 { return 1<<31 | number }

// noteOrigin is on the commit path.
func noteOrigin(d *acceptor.Decided) {
	if d.Outcome != protocol.Committed || d.Submitter == "" {
		return
	}
	var key, request []byte
	var keyService string
	for i := 0; i < len(d.Instructions) && len(key) == 0; i++ {
		key, request = steps.KeyAndRequestIn(d.Instructions[i])
		keyService = d.Services[i]
	}
	*d.Notes = rosters.AppendNote(*d.Notes, d.ID.Digest, strings.TrimPrefix(d.Submitter, "client/"), key, keyService, request)
}

// keepRosters leaves alone a record from before a replay, since the log may have been trimmed of much that it tells.
func (s *storage) keepRosters(r acceptor.Remains, now time.Time) {
	if len(r.List.Committed) == 0 || len(r.Instances.Services()) == 0 {
		return
	}
	series, key := uint64(r.Epoch.Series), rostersKey(r.Epoch.Number)
	if !s.started {
		if _, err := s.archive.Get(series, key); !errors.Is(err, archive.ErrNotFound) {
			return
		}
	}
	var at rosters.Times
	if s.started {
		at.Closed = now
	}
	if r.Age > 0 {
		at.Begun = now.Add(-r.Age)
	}
	s.record = rosters.Append(s.record[:0], at, r.List.Committed, r.Instances, r.Notes)
	s.unflushed += len(s.record)
	s.fail(s.archive.Put(series, key, s.record))
}

// Epochs implements [admin.Source].
func (s *server) Epochs(ctx context.Context, service string) (admin.Epochs, error) {
	return inTurn(ctx, s.state.Load(), func(_ time.Duration, b *Incarnation) admin.Epochs {
		all, joined := b.Acceptor.AllSeries()
		out := admin.Epochs{Joined: joined, BeganEmpty: b.Acceptor.BeganEmpty(), Retention: s.profile.Server.Retention}
		for _, x := range all {
			out.Series = append(out.Series, admin.Series{
				ID: x.ID, Used: min(x.Current+1, x.Reach), Expired: x.Expired, Lost: x.Unrecoverable,
				Dropped: x.Dropped, Named: retention.MayHaveCommitted(x.Named, 0, []string{service}),
				NamedBelow: retention.NamedBelow(x.Named, service), Reach: x.Reach, Minting: b.Acceptor.MintsIn(x.ID),
			})
		}
		return out
	})
}

// Commits implements [admin.Source]. It takes no turn, so it never holds up a commit.
func (s *server) Commits(service string, from protocol.Epoch) (out admin.Commits, err error) {
	st := s.state.Load()
	if st.incarnation == nil {
		return out, st.failure
	}
	for i := range uint32(admin.EpochsPerRequest) {
		commits, err := readCommits(st.incarnation.storage.archive, service, protocol.Epoch{Series: from.Series, Number: from.Number + i})
		if err == nil {
			out.Epochs = append(out.Epochs, commits)
		} else if !errors.Is(err, archive.ErrNotFound) {
			return out, err
		}
	}
	return out, nil
}

func readCommits(from Archive, service string, e protocol.Epoch) (admin.EpochCommits, error) {
	out := admin.EpochCommits{Number: e.Number}
	blob, err := from.Get(uint64(e.Series), listKey(e.Number))
	if err != nil {
		return out, err
	}
	list, err := new(wire.Decoder).DecodeList(blob)
	if err != nil || !slices.Contains(list.Services, service) {
		return out, err
	}
	commits := make([]rosters.Commit, len(list.Committed))
	if blob, err = from.Get(uint64(e.Series), rostersKey(e.Number)); err == nil {
		var at rosters.Times
		at, commits, err = rosters.Decode(blob, list.Committed)
		out.Begun, out.Closed = at.Begun, at.Closed
	}
	if err != nil && !errors.Is(err, archive.ErrNotFound) {
		return out, err
	}
	for i, c := range commits {
		if c.Services == nil {
			if out.Unknown == nil {
				out.Unknown = make([]byte, (len(commits)+7)/8)
			}
			out.Unknown[i/8] |= 1 << (i % 8)
		} else if slices.Contains(c.Services, service) {
			out.Commits = append(out.Commits, admin.Commit{
				ID: protocol.ID{Epoch: e, Digest: list.Committed[i]}.Bytes(), Services: c.Services,
				Client: c.Client, Key: []byte(c.Key), KeyService: c.KeyService, Request: []byte(c.Request),
			})
		}
	}
	return out, nil
}

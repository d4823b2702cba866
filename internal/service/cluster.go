package service

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// This file keeps a participant to the stores and the parts of its own cluster; see [identity.ClusterTag].

// moveVariable lets one store into one other cluster; there is no gain to measure. It is off because that cluster aborts
// whatever the store holds. Set it to move a store that holds nothing. See journal/store-identity.md.
const moveVariable = "KEELWRIGHT_STORE_MOVE"

// backupSuffix ends that setting if the store has gone back in time, which only its operator can know.
const backupSuffix = "/backup"

func movesABackup() bool { return strings.HasSuffix(os.Getenv(moveVariable), backupSuffix) }

func (p *Participant) readTenure(ctx context.Context) (identity.Tenure, error) {
	return identity.ReadTenure(p.profile.Cluster, func(mark protocol.Epoch) (bool, error) { return p.hasMark(ctx, mark) })
}

// joinCluster comes before any of the store's parts is adopted.
func (p *Participant) joinCluster(ctx context.Context, storeID uint64) (err error) {
	if p.tenure, err = p.readTenure(ctx); err != nil || p.tenure.IsOurs() {
		return err
	}
	held, err := p.held(ctx)
	if err != nil {
		return err
	}
	if len(held) > 0 { // a replica may have joined just now, and prepared them
		if p.tenure, err = p.readTenure(ctx); err != nil || p.tenure.IsOurs() {
			return err
		}
	}
	// A temporary cluster leaves no marks, so that the next test can use the same database. It may leave parts.
	if p.tenure.Joined == 0 && (len(held) == 0 || p.profile.IsTemporary()) {
		return nil
	}
	move, advice := fmt.Sprintf("%016x/%s", storeID, p.profile.Cluster), "To move it here for good,"
	if len(held) > 0 {
		move += fmt.Sprintf("/abort-%d-parts", len(held))
		advice = "Let that cluster finish them. Only if it is gone, and you can repair what they commit elsewhere,"
	}
	if strings.TrimSuffix(os.Getenv(moveVariable), backupSuffix) == move {
		return p.giveUp(ctx, held)
	}
	advice = "If it has been restored from a backup, add " + backupSuffix + " to the setting that follows, or the keys that it has lost can commit again. " + advice
	return fmt.Errorf("%w: it belongs to another cluster, and this one would abort the %d parts that it holds. Check the profile and the connection string. "+
		"%s start it once with %s=%s", api.ErrWrongStore, len(held), advice, moveVariable, move)
}

// checkUnmovedStore comes with each mark, since a replica may have been frozen while its store was moved.
func (p *Participant) checkUnmovedStore() error {
	if moved, err := p.hasMark(p.ctx, p.tenure.Next()); !moved {
		return err
	}
	return p.checkLoss()
}

// giveUp discards the parts of other clusters, on an operator's word. Our acceptors are not asked, since they would take
// such a part for one whose record they have lost, and could commit it.
func (p *Participant) giveUp(ctx context.Context, held []protocol.Part) error {
	for _, part := range held {
		r, err := p.cfg.Store.Recover(ctx, publicPart(part), api.Register{})
		if _, owner := p.tag.Read(part.ID, r.Roster); err == nil && r.State == api.PartHeld && owner != identity.Ours {
			p.logger.Warn("discarding a part of another cluster, as "+moveVariable+" allows", "tx", part.ID, "service", part.Service)
			err = p.cfg.Store.Abort(ctx, publicPart(part))
		}
		if err != nil && !errors.Is(err, api.ErrForgotten) {
			return err
		}
	}
	return p.cfg.Store.Sync(ctx)
}

// ownParts is the store, with a Recover that takes the tag off, and shows no part of another cluster.
type ownParts struct {
	api.Store
	p *Participant
}

func (s ownParts) Recover(ctx context.Context, part api.Part, raise api.Register) (api.Record, error) {
	r, err := s.Store.Recover(ctx, part, raise)
	if err != nil || r.State != api.PartHeld {
		return r, err
	}
	roster, owner := s.p.tag.Read(protocol.IDFromBytes(part.Tx), r.Roster)
	switch {
	case owner == identity.Ours:
	case owner == identity.Theirs:
		err = fmt.Errorf("%w: it holds a part of %v for another cluster, which this one would abort. The part is left as it is. Check the connection string", api.ErrWrongStore, part.Tx)
	default:
		err = s.p.checkUnexchanged(ctx)
	}
	if errors.Is(err, api.ErrWrongStore) {
		s.p.stopForWrongStore(err)
		return api.Record{}, err
	}
	r.Roster = roster
	return r, nil
}

// recheckWait bounds the look at a store's marks, which maintenance may have locked while it waits for the very part in question.
const recheckWait = 500 * time.Millisecond

// checkUnexchanged is the most that can be known of an unsigned part: whether the store is still the one that was claimed,
// and in the same cluster. A copy that was moved to another has its original's identity. If the store cannot say, the part
// is taken for ours, as it was by the release that prepared it.
func (p *Participant) checkUnexchanged(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recheckWait)
	defer cancel()
	if err := p.checkIdentity(ctx); err != nil {
		return err
	}
	now, err := p.readTenure(ctx)
	if err != nil || now.IsOurs() || now == p.tenure && (now.Joined == 0 || p.profile.IsTemporary()) {
		return err
	}
	return fmt.Errorf("%w: it has been moved to another cluster, or exchanged for one of that cluster's, while it was being served. Check the connection string", api.ErrWrongStore)
}

// recoverFound is Recover for a part whose roster we have not seen. Our ballots must not get into another cluster's register.
func (p *Participant) recoverFound(ctx context.Context, part protocol.Part, raise protocol.Register) (protocol.Record, error) {
	store := ownParts{p.cfg.Store, p}
	r, err := recoverPart(ctx, store, part, protocol.Register{})
	if err != nil || r.State != protocol.PartHeld || raise == (protocol.Register{}) {
		return r, err
	}
	return recoverPart(ctx, store, part, raise)
}

// abortFound discards a part whose roster we have not seen, once the store has shown it to be ours.
func (p *Participant) abortFound(ctx context.Context, part protocol.Part) error {
	switch r, err := (ownParts{p.cfg.Store, p}).Recover(ctx, publicPart(part), api.Register{}); {
	case errors.Is(err, api.ErrForgotten):
		return nil
	case err != nil || r.State != api.PartHeld: // if some other database does hold it, a later review finds it again
		return err
	}
	return p.cfg.Store.Abort(ctx, publicPart(part))
}

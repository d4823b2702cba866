package service

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
)

// identityInterval is how often a store's identity is read again, which may cost it a connection and a write.
const identityInterval = 5 * time.Second

// givenOrSet returns the number that was given, or else that in the environment.
func givenOrSet(given uint64, variable string) (uint64, error) {
	text := os.Getenv(variable)
	if given != 0 || text == "" {
		return given, nil
	}
	generation, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: %s must be a whole number, and is %q", api.ErrInvalid, variable, text)
	}
	return generation, nil
}

// identify claims the services' names for the store, the first time. Later it checks that the store is still
// that one, since a database or the service behind an agent can be exchanged while we run. Only reviews call it.
func (p *Participant) identify() error {
	var err error
	if p.storeID.Load() == 0 {
		err = p.claim()
	} else if err = p.checkIdentity(p.ctx); err != nil && !errors.Is(err, api.ErrWrongStore) {
		if p.ctx.Err() == nil {
			p.logger.Warn("could not read the store's identity again", "err", err)
		}
		err = nil // the review must go on, since it is what releases a dead replica's locks
	}
	if errors.Is(err, api.ErrWrongStore) {
		p.stopForWrongStore(err)
	} else if err == nil {
		p.identifiedAt = time.Now()
	}
	return err
}

func (p *Participant) claim() error {
	ctx := context.WithValue(p.ctx, failoversKey{}, &p.failovers)
	ctx = context.WithValue(ctx, abortNotesKey{}, &p.aborts)
	ctx = context.WithValue(ctx, memoryKey{}, p)
	id, err := p.cfg.Store.Identity(context.WithValue(ctx, verdictsKey{}, &p.verdicts), api.RandomTag())
	if errors.Is(err, api.ErrWrongStore) {
		return err
	} else if err != nil {
		return fmt.Errorf("reading its identity: %w", err)
	} else if id == 0 {
		return errors.New("its Identity returned 0")
	}
	if err := p.joinCluster(p.ctx, id); errors.Is(err, api.ErrWrongStore) {
		return err
	} else if err != nil {
		return fmt.Errorf("reading which cluster it belongs to: %w", err)
	}
	if p.isMovingIn() {
		if err := p.noteMove(p.ctx, movesABackup()); err != nil {
			return fmt.Errorf("noting its move: %w", err)
		}
	}
	claimed, err := p.claimAs(p.ctx, id)
	if err != nil {
		return err
	}
	generation, err := p.takeWord(p.ctx, id)
	if err != nil {
		return fmt.Errorf("checking its %s: %w", generationVariable, err)
	}
	if p.storeID.Store(id); p.verdicts != nil {
		p.verdicts.ServedBy(p.host.Services, &p.recorder)
	}
	p.runner.Turn(func(time.Duration) {
		if f := &p.failovers; f.ownsData() {
			p.machine.OwnsItsData()
		} else if f.counted.Load() {
			p.machine.CountsFailovers()
		}
		if p.sharding != nil {
			p.machine.Becomes(protocol.StoreID(id), p.sharding.Since())
		} else if os.Getenv(shard.Variable) != neverSharded {
			p.machine.RequireWhole(p.onSplit)
		}
		p.machine.Claim(claimed, generation)
	})
	return nil
}

func (p *Participant) checkIdentity(ctx context.Context) error {
	id, err := p.cfg.Store.Identity(ctx, api.RandomTag())
	if claimed := p.storeID.Load(); err == nil && id != claimed {
		return fmt.Errorf("%w: its identity has changed from %016x to %016x while it was being served, so it has been emptied or exchanged", api.ErrWrongStore, claimed, id)
	}
	return err
}

// onRival is told when an acceptor has given one of the services' names to another store.
func (p *Participant) onRival(b protocol.Binding, final bool) {
	what := fmt.Sprintf("%q is served from the store %016x. Every replica must open that same data. If this store is meant to replace it", b.Service, uint64(b.Store))
	if uint64(b.Store) == p.storeID.Load() {
		what = fmt.Sprintf("the generation that it was given is too far beyond that of %q. If this store is to replace another", b.Service)
	} else if b.Store == protocol.Disputed {
		what = fmt.Sprintf("the store of %q has gone back in time, or two have been served, so none may go on. If this is the right one, and you accept the loss", b.Service)
	}
	what += ", stop the other and start this one with"
	warn := func(what string) {
		p.warnings.warn(p.logger, "an acceptor gives this store no work, and says that "+what)
	}
	switch advice := p.adviceOnShards(b); {
	case advice != "" && final:
		p.stopForWrongStore(fmt.Errorf("%w: %s", api.ErrWrongStore, advice))
	case advice != "":
		warn(advice)
	case final:
		p.refuseStore(what, b.Generation+1)
	default:
		p.pool.Go(func() { warn(what + " " + p.offerWord(b.Generation+1)) })
	}
}

// stopForWrongStore logs the reason too, since a service that was begun with Start may never ask for it.
func (p *Participant) stopForWrongStore(err error) {
	p.logger.Error("the participant has stopped", "err", err)
	p.refused.Store(true)
	p.stop(err)
}

// errRefused leaves out the reason, whose generation is for the operator and not for callers.
var errRefused = fmt.Errorf("%w, so the service has stopped, and nothing was done: its log says how to go on",
	api.ErrWrongStore)

// refusal is nil until the store has been refused. From then on it is the answer to every use of the store, in a
// transaction or not: a write would be lost when the right store is served, and a read could deny a commit.
func (p *Participant) refusal() error {
	if p.refused.Load() {
		return errRefused
	}
	return nil
}

// verdictWait is how long after a start ordinary statements wait for the acceptors to check the store. Later ones fail
// at once, or they would pile up in an outage. The libraries wait as long for their agent.
const verdictWait = 30 * time.Second

// noteAdmission is called in each turn.
func (p *Participant) noteAdmission() {
	if !p.wasAdmitted && p.machine.Ready() {
		p.wasAdmitted = true
		close(p.admitted)
	}
}

func (p *Participant) isAdmitted() bool {
	select {
	case <-p.admitted:
		return true
	default:
		return false
	}
}

var errNoVerdict = errors.New("nothing was done, since the acceptors have not checked this service's store since it " +
	"started, and it could be a wrong one or a backup: try again once they can be reached")

// awaitVerdict fails unless the acceptors have admitted the store. Only they know of later work at another, so
// without them a start on a backup looks exactly like one on the right store.
func (p *Participant) awaitVerdict(ctx context.Context) error {
	if !p.isAdmitted() {
		select {
		case <-p.admitted:
		case <-p.ctx.Done():
		case <-time.After(time.Until(p.verdictBy)):
		case <-ctx.Done():
		}
	}
	if err := p.refusal(); err != nil || p.isAdmitted() {
		return err
	}
	if why := p.failovers.awaits.Load(); why != nil {
		return errors.Join(errNoVerdict, errors.New(why.Error()), ctx.Err())
	}
	return errors.Join(errNoVerdict, ctx.Err())
}

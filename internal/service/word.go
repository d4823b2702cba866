// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// This file offers an operator the word that accepts a store's loss, and takes it back; see [identity.Word].

const (
	generationVariable = "KEELWRIGHT_STORE_GENERATION"

	// offerWait bounds the time that a store which has been refused has to save its word.
	offerWait = 10 * time.Second
)

// offers has the word that was saved last, since each acceptor may refuse the store in turn.
type offers struct {
	sync.Mutex
	last identity.Word

	considered bool // only in turns; see [Participant.answerBareGeneration]
}

// markOf returns the mark by which the store knows a word. A shard's word must not admit its backup as the whole service.
func (p *Participant) markOf(word identity.Word) protocol.Epoch {
	if p.sharding != nil {
		return word.ShardsMark(p.profile.Cluster, p.host.Services)
	}
	return word.Mark(p.profile.Cluster, p.host.Services)
}

// takeWord returns the generation that the operator has given this store, or 0.
func (p *Participant) takeWord(ctx context.Context, storeID uint64) (uint64, error) {
	word := identity.Word(p.cfg.Generation)
	if word == 0 {
		return 0, nil
	}
	if offered, err := p.hasMark(ctx, p.markOf(word)); err != nil {
		return 0, err
	} else if !offered {
		p.logger.Warn(fmt.Sprintf("%s=%d is ignored, since no refusal of this service on this store has named it. Unset it", generationVariable, word))
		return 0, nil
	}
	strangers, err := p.findStrangers(ctx, storeID, word.Generation())
	if err != nil {
		return 0, err
	} else if err := p.noteRestore(ctx, p.markOf(word).String(), strangers...); err != nil {
		return 0, err
	}
	return word.Generation(), p.tellOfWord(ctx, word)
}

// offerWord returns the end of a sentence that says how to start the store in a generation. It is the same at every refusal.
func (p *Participant) offerWord(generation uint64) string {
	ctx, cancel := context.WithTimeout(p.ctx, offerWait)
	defer cancel()
	p.offers.Lock()
	defer p.offers.Unlock()
	word := p.offers.last
	err := p.guard(func() (err error) {
		if word.Generation() == generation {
			return nil
		}
		drawn := func(n int) protocol.Epoch {
			return identity.DrawnMark(p.profile.Cluster, p.host.Services, generation, uint32(n))
		}
		n, err := readDrawn(func(n int) (bool, error) { return p.hasMark(ctx, drawn(n)) })
		if err != nil {
			return err
		} else if n == 0 {
			n = 1 + int(api.RandomTag()%identity.MaxDrawn)
		}
		word = identity.NewWord(generation, uint32(n))
		return p.raise(ctx, drawn(n), p.markOf(word))
	})
	if err != nil {
		return fmt.Sprintf("the setting that its next refusal names. None could be saved in it now: %v", err)
	}
	p.offers.last = word
	return fmt.Sprintf("%s=%d", generationVariable, word)
}

// readDrawn finds the saved digits, or 0, by asking whether they are at least so much. If a replica saves its own in mid-search,
// the search ends at a round number that nobody drew, and that another service could be given too. So two searches must agree.
func readDrawn(atLeast func(int) (bool, error)) (found int, err error) {
	for last := -1; found != last && err == nil; {
		last, found = found, sort.Search(identity.MaxDrawn, func(n int) bool {
			has := false
			if err == nil {
				has, err = atLeast(n + 1)
			}
			return !has
		})
	}
	return found, err
}

// refuseStore is called in a turn, once the protocol takes no more work. The reason is completed with the word.
func (p *Participant) refuseStore(reason string, generation uint64) {
	p.pool.Go(func() {
		p.stopForWrongStore(fmt.Errorf("%w: %s %s", api.ErrWrongStore, reason, p.offerWord(generation)))
	})
}

// answerBareGeneration is called in each turn. An operator can ask for the word of a store that has not been refused, by
// setting the number of the next generation alone.
func (p *Participant) answerBareGeneration() {
	if p.cfg.Generation == 0 || p.offers.considered || !p.machine.SpeaksForItsServices() {
		return
	}
	p.offers.considered = true
	if generation, _ := p.machine.Generation(); p.cfg.Generation == generation+1 {
		p.pool.Go(func() {
			p.logger.Warn("to begin the next generation on this store, and accept the loss of whatever it lacks, start it with " + p.offerWord(generation+1))
		})
	}
}

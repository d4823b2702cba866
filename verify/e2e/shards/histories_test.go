package shards

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/shard"
)

// A history mixes deposits, moves that are killed, and restores of three embedded shards from any earlier backup.
type history struct {
	*bank
	random      *rand.Rand
	backups     [3][]string
	generations [3]uint64
	deposits    int
}

func TestOnlyARestoreLosesARowAndNoSlotHasTwoOwners(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 5} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := history{bank: newBank(t, newEmbedded).split(3), random: rand.New(rand.NewPCG(seed, 0)), generations: [3]uint64{1}}
			for range 4 {
				h.work()
				h.keepsEveryRow(h.move)
				h.work()
				for range 1 + h.random.IntN(2) {
					h.restore(h.random.IntN(3))
				}
				h.keepsEveryRow(func() { h.repair(false) })
				h.repair(true)
			}
		})
	}
}

// work makes deposits at open slots, and backs every shard up.
func (h *history) work() {
	c, survey := h.dial("desk"), h.survey()
	for range 30 {
		h.deposits++
		customer := fmt.Sprint("c", h.random.IntN(1000))
		if slices.ContainsFunc(survey, func(t *shard.Table) bool { return t.Entries[shard.Of(customer)].Phase == shard.Open }) {
			h.inSteps(c, fmt.Sprint(customer, "/", h.deposits))
		}
	}
	for n := range h.backups {
		h.backups[n] = append(h.backups[n], h.exchange(n, h.branches[n].(embeddedBranch).dir, 0))
	}
}

func (h *history) move() {
	left := h.random.IntN(200)
	ctx, m := h.moverThatIsKilled(func() bool { left--; return left < 0 })
	if err := m.Spread(ctx, 3); err != nil {
		h.wantError(err, "run the command again")
	}
}

func (h *history) restore(n int) {
	dir := h.TempDir()
	check(os.CopyFS(dir, os.DirFS(h.backups[n][h.random.IntN(len(h.backups[n]))])))
	h.generations[n]++
	h.exchange(n, dir, h.generations[n])
}

func (h *history) repair(discard bool) {
	m := h.mover()
	m.Discard, m.Report = discard, func(string, ...any) {}
	if err := m.Repair(h.ctx(), 3); err != nil && (discard || !strings.Contains(err.Error(), "--discard")) {
		h.Fatal(err)
	}
}

// keepsEveryRow checks that a command leaves some copy of each row, and at most one owner of each slot.
func (h *history) keepsEveryRow(command func()) {
	all := func() []string {
		survey := h.survey()
		for slot := 1; slot <= shard.Slots; slot++ {
			owners := slices.DeleteFunc(slices.Clone(survey), func(t *shard.Table) bool { return !t.Entries[slot].Phase.Owned() || t.Entries[slot].Doubt })
			if len(owners) > 1 {
				h.Fatalf("slot %d has %d owners", slot, len(owners))
			}
		}
		return slices.Concat(h.keys(0), h.keys(1), h.keys(2))
	}
	before := all()
	command()
	after := all()
	for _, row := range before {
		if !slices.Contains(after, row) {
			h.Fatalf("the last copy of %s, in slot %d, was deleted", row, shard.Of(customerOf(row)))
		}
	}
}

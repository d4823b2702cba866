package shards

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/wire"
)

// inSteps makes some deposits in one transaction.
func (b *bank) inSteps(c *keelwright.Client, deposits ...string) keelwright.Result {
	return must(patiently(func() (keelwright.Result, error) {
		return c.Run(b.ctx(), func(ctx context.Context) error {
			for _, deposit := range deposits {
				if _, err := keelwright.Step(keelwright.By(ctx, customerOf(deposit)), service, []byte(deposit)); err != nil {
					return err
				}
			}
			return nil
		})
	}))
}

func TestAwaitingAServiceFailsExactlyIfOneOfItsShardsHasLostAPart(t *testing.T) {
	t.Parallel()
	const shards = 3
	for restored := range 2 { // the second is the lowest of some sets, and a later shard of others
		t.Run(shard.Name(service, restored), func(t *testing.T) {
			b := newBank(t, newEmbedded).split(shards)
			m := b.mover()
			check(m.Spread(b.ctx(), shards))
			b.audit()
			backup := b.exchange(restored, b.branches[restored].(embeddedBranch).dir, 0)
			var customers [shards]string
			b.eventually("each shard has a customer", func() bool {
				survey, errs := m.Survey(b.ctx(), shards)
				for i := 0; i < 100 && errors.Join(errs...) == nil; i++ {
					if name := fmt.Sprint("c", i); survey[i%shards].Entries[shard.Of(name)].Phase == shard.Open {
						customers[i%shards] = name
					}
				}
				return customers[0] != ""
			})

			c, ids := b.dial("desk"), map[int]keelwright.ID{} // a transaction for each set of shards
			for set := 1; set < 1<<shards; set++ {
				var deposits []string
				for n := shards - 1; n >= 0; n-- {
					if set>>n&1 != 0 {
						deposits = append(deposits, fmt.Sprint(customers[n], "/", set))
					}
				}
				ids[set] = b.inSteps(c, deposits...).ID
				if _, err := c.Await(b.ctx(), ids[set], service); err != nil {
					t.Errorf("shards %03b have their parts, but Await gave %v", set, err)
				}
			}

			b.exchange(restored, backup, 2)
			check(m.Repair(b.ctx(), shards))
			for set, id := range ids {
				_, err := c.Await(b.ctx(), id, service)
				if lost := set>>restored&1 != 0; lost != errors.As(err, new(*keelwright.UnappliedError)) || !lost && err != nil {
					t.Errorf("shards %03b took part, and Await gave the error %v", set, err)
				}
			}
		})
	}
}

// A client from before shards leaves to chance the bit of an id that says whether it spans them.
func TestAShardRefusesAnIDThatHidesAnotherShardsPart(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	c, deposits := b.dial("desk"), []string{customerIn(false) + "/both", customerIn(true) + "/both"}
	submit := func(marked bool) error {
		_, err := patiently(func() (any, error) {
			var both protocol.Submit
			for _, deposit := range deposits {
				check(new(wire.Decoder).Decode(must(must(c.Begin(b.ctx(), op(deposit))).MarshalBinary()), func(m protocol.Message) {
					one := m.(protocol.Submit)
					both.ID, both.Ops, both.Replicas = one.ID, append(both.Ops, one.Ops...), append(both.Replicas, one.Replicas...)
				}))
			}
			for again := true; again; again = both.ID.SpansShards() != marked {
				rand.Read(both.Nonce[:])
				both.ID = both.Roster().ID(both.ID.Epoch)
			}
			var e wire.Encoder
			var tx keelwright.Transaction
			e.Add(both)
			check(tx.UnmarshalBinary(e.Finish(nil)))
			return nil, c.Submit(b.ctx(), &tx)
		})
		return err
	}
	b.wantError(submit(false), "upgrade the client")
	check(submit(true))
	b.audit(deposits...)
}

// awaitAfterASplit commits at two shards of one service and at a yard, which then becomes a first shard, and is awaited.
func awaitAfterASplit(t *testing.T) (keelwright.Result, error) {
	b := newBank(t, newEmbedded).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	yard := newEmbedded(t).open()
	stop := b.cluster.Serve(yard, "yard")
	c := b.cluster.Dial(b.cluster.ClientProfile("desk", service, "yard"))
	var id keelwright.ID
	for key := 0; !protocol.IDFromBytes(id).SpansShards(); key++ {
		id = must(patiently(func() (keelwright.Result, error) {
			ops := []keelwright.Op{op("c/deposit"), {Service: "yard", Payload: []byte("bay/7")}}
			return c.Exec(b.ctx(), ops, keelwright.Key(service, fmt.Sprint(key)), keelwright.ReadYourWrites())
		})).ID
	}
	stop()
	split := must(keelwright.Start(b.ctx(), b.cluster.ServiceProfile("yard"), yard, keelwright.WithShards(1)))
	defer split.Close()
	b.cluster.Await("yard")
	return c.Await(b.ctx(), id, "yard")
}

func TestAResultFromBeforeASplitCanBeFetched(t *testing.T) {
	if r, err := awaitAfterASplit(t); string(r.Values["yard"]) != "bay/7" {
		t.Errorf("Await gave %q and the error %v", r.Values, err)
	}
}

func TestAPartFromBeforeASplitIsConfirmed(t *testing.T) {
	if _, err := awaitAfterASplit(t); err != nil {
		t.Error(err)
	}
}

//go:build linux

package main

import (
	"slices"
	"strings"
	"time"
)

// The promises about shards. The rules for ledgers and keys apply to them too.
const (
	oneOwner    = "one-owner"
	needsBy     = "needs-by"
	redirected  = "redirected"
	repairFirst = "repair-first"
)

const (
	rowsMoved      = "rows that changed shards"
	redirects      = "tries that were redirected"
	keylessRefused = "tries without By that were refused"
	repairs        = "shards repaired"
)

// movingWait is how long a caller waits for a slot that is moving.
const movingWait = 5 * time.Second

func (e event) isRedirect() bool { return strings.Contains(e.Text, "is moving or has moved") }

func (c *checker) checkShards(events []event, all []*transaction) {
	customers := map[string][]event{}
	for _, e := range events {
		switch {
		case e.Kind == rowFound:
			customers[e.Work] = append(customers[e.Work], e)
		case e.Kind == told && e.isRedirect():
			c.counts[redirects]++
		case e.Kind == returned && e.isRedirect() && e.Wait > movingWait && e.At-e.Since < movingWait-leaseSlack:
			c.fail(redirected, "", "%s's call for booking %s returned after %v: %s", e.Node, e.Booking, e.At-e.Since, e.Text)
		case e.Kind == wasSplit:
			c.checkKeyless(e.At, all)
		case e.Kind == repaired:
			c.checkRepair(e, all)
		}
	}
	for customer, rows := range customers {
		c.checkCustomer(customer, rows)
	}
}

// checkCustomer wants all of a customer's rows in one shard, with the numbers from 1 to that customer's count.
func (c *checker) checkCustomer(customer string, rows []event) {
	var numbers []int
	count := 0
	for _, e := range rows {
		if e.Node != rows[0].Node {
			c.fail(oneOwner, "", "customer %s has rows in %s and in %s", customer, rows[0].Node, e.Node)
			return
		}
		if count += e.Left; e.Count > 0 {
			numbers = append(numbers, e.Count)
		}
		if e.Count > 0 && e.Peer != e.Node {
			c.counts[rowsMoved]++
		}
	}
	slices.Sort(numbers)
	if count == 0 || len(numbers) != count || numbers[count-1] != count || len(slices.Compact(slices.Clone(numbers))) != count {
		c.fail(oneOwner, "", "customer %s has a count of %d, and the charges %v", customer, count, numbers)
	}
}

func (c *checker) checkKeyless(split time.Duration, all []*transaction) {
	for _, tx := range all {
		if tx.Since < split || parseOrder(tx.Ops[shards[0]]).then != keyless {
			continue
		}
		if tx.outcome == committed {
			c.fail(needsBy, tx.Tx, "it committed at a shard without By")
		} else {
			c.counts[keylessRefused]++
		}
	}
}

// checkRepair lets a restored shard take part in no new commit before shard repair has been started.
func (c *checker) checkRepair(repair event, all []*transaction) {
	c.counts[repairs]++
	for _, loss := range c.storeLosses[repair.Node] {
		for _, tx := range all {
			if vote, ok := tx.first(voted, repair.Node, prepared); ok && tx.outcome == committed && tx.At > loss.At && vote.At < repair.Since {
				c.fail(repairFirst, tx.Tx, "%s served it after its restore, and before its repair", repair.Node)
			}
		}
	}
}

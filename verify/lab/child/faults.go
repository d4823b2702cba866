package child

import (
	"net/netip"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// follow keeps the child's seams in step with the plan, from the given change on.
func (c *child) follow(next time.Duration) {
	<-c.begun
	for next != scenario.Forever {
		time.Sleep(next - c.now())
		next = c.apply(c.now())
	}
}

// apply sets the seams as they should be at a time, and returns when they may next change.
func (c *child) apply(at time.Duration) time.Duration {
	conditions := c.plan.Conditions(c.spec.Process, at)
	links := make(map[netip.Addr]netfault.Conditions)
	for to, link := range conditions.Links {
		// Every link has an acceptor at one end. For hundreds of processes to go through all the rest at once would stall the machine.
		if self := c.spec.Process; to != self && c.plan.Processes[to].Kind != scenario.Acceptor && c.plan.Processes[self].Kind != scenario.Acceptor {
			continue
		}
		links[c.setup.Node(to, c.plan.Processes[to]).Address.Addr()] = netfault.Conditions{
			Loss: link.Loss, LossBurst: link.LossBurst, LossSlot: link.LossSlot.Duration, Duplicate: link.Duplicate, Reorder: link.Reorder,
			Delay: link.Delay.Duration, Jitter: link.Jitter.Duration, Cut: link.Cut, NoUDP: !link.UDP,
		}
	}
	if c.setup.spread() {
		c.network.Set(links[c.node.Address.Addr()], nil) // all links are alike
	} else {
		c.network.Set(netfault.Conditions{}, links) // the lookups after the drain meet no faults
	}
	c.network.SetClockOffset(conditions.ClockOffset)
	c.disk.SetSyncDelay(conditions.SlowSync)
	c.disk.SetFull(conditions.DiskFull)
	c.prepareTime.Store(int64(conditions.Load.Work.Duration + conditions.SlowPrepare))
	return conditions.Until
}

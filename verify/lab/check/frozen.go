package check

// frozen counts the locks that waited for other services. P4 excuses those, and an odd group cannot always avoid them.
// An even group decides without any service, so there each is a violation.
func (c *Checker) frozen() {
	for _, h := range c.verdict.Holds {
		if h.End.Sub(h.Start) <= SettleLimit || c.conditions.UnderFault(h.Service, h.Span) {
			continue
		}
		d := c.conditions.longest(c.submit.Tx, h.Span, c.submit.At, []talker{c.conditions.replicas(h.Service)})
		if d <= SettleLimit+c.run.Skew {
			continue
		}
		c.verdict.Frozen++
		if len(c.conditions.answering(c.submit.Tx, h.Start).acceptors)%2 == 0 {
			c.violate(NoFreeze, "%v was under no fault, and held its lock through %v in which a majority could talk to it", h.Service, d)
		}
	}
}

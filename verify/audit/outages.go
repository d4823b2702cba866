//go:build linux

package main

// failsAlone is the promise that nobody locks anything for a service whose database is known to be down.
const failsAlone = "fails-alone"

// databaseOutage has F acceptors away, so that no abort can do without the services. One's database is then down for
// far longer than P4 allows, and its process runs on.
func databaseOutage(r *rig) {
	away, _ := r.around(r.anyOf(r.acceptors))
	r.kill(away...)
	r.sleep(3, 4)
	r.crashServer("billing", func() {
		r.sleep(2, 2.5) // by when it has said so
		since := now()
		r.sleep(10, 11)
		r.record.add(event{Kind: storeDown, Node: "billing", Since: since})
	})
	r.sleep(6, 7)
	r.start(away...)
	r.sleep(2, 3)
}

// checkOutage wants no other service to be asked to prepare a transaction that was begun in an outage and needs its
// service. Those that do not need it must go on committing.
func (c *checker) checkOutage(outage event, all []*transaction) {
	needIt, committedBeside := 0, 0
	for _, tx := range all {
		if tx.At < outage.Since || tx.At > outage.At {
			continue
		}
		if _, needs := tx.Ops[outage.Node]; !needs {
			if tx.outcome == committed {
				committedBeside++
			}
			continue
		}
		needIt++
		for _, e := range tx.events {
			if e.Kind == asked && e.Node != outage.Node && e.At < outage.At {
				c.fail(failsAlone, tx.Tx, "%s was asked to prepare it while %s was down", e.Node, outage.Node)
			}
		}
	}
	if needIt == 0 || committedBeside == 0 {
		c.fail(failsAlone, "", "in the outage, %d transactions needed %s, and %d others committed",
			needIt, outage.Node, committedBeside)
	}
}

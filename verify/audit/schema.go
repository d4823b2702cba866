//go:build linux

package main

import (
	"context"
	"fmt"
	"sync"
)

// migrations returns rounds of statements for a service's database. Those of one round run at once.
func (r *rig) migrations(service string) [][]string {
	d := databases[r.Stores[service]]
	list, rebuild := "SELECT tablename FROM pg_tables WHERE schemaname = 'public'", "VACUUM FULL "
	changes := []string{"ALTER TABLE stock ALTER n TYPE bigint", "ALTER TABLE ledger ALTER payload TYPE varchar(200), ADD note text"}
	if d.driver == "mysql" {
		list, rebuild = "SHOW TABLES", "OPTIMIZE TABLE "
		changes = []string{"ALTER TABLE stock MODIFY n bigint", "ALTER TABLE ledger MODIFY payload varchar(200), ADD note text INVISIBLE"}
	} else if r.Stores[service] == "reserve" {
		// No held part makes this wait, so it is drawn out as it would be on a large table.
		changes = []string{"ALTER TABLE slots ALTER free TYPE bigint", changes[1] + "; SELECT pg_sleep(2)"}
	}
	db := d.connect(home(r.dir, service))
	defer db.Close()
	var tables []string
	r.await("a connection to list "+service+"'s tables", func() bool { // on a slow machine the replicas may have them all
		var err error
		tables, err = column(context.Background(), db, list)
		return err == nil
	})
	for i := range tables { // the store's own too
		tables[i] = rebuild + tables[i]
	}
	return [][]string{changes, tables}
}

// migrate runs statements on a service's database, each of which may wait for the parts that are held, and calls
// meanwhile. The service may take no new work until they end, but it must finish what it holds, or they never will.
func (r *rig) migrate(service string, statements []string, meanwhile func()) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	r.record.add(event{Kind: stuck, Node: service, Since: now()})
	var running sync.WaitGroup
	for _, statement := range statements {
		running.Go(func() {
			db := databases[r.Stores[service]].connect(home(r.dir, service))
			defer db.Close()
			if _, err := db.ExecContext(ctx, statement); ctx.Err() != nil {
				r.record.add(event{Kind: broke, Node: service, Text: fmt.Sprintf("%s had not ended after %v", statement, patience)})
			} else if err != nil { // the server may pick it to end a deadlock
				r.record.add(event{Kind: noted, Node: service, Text: fmt.Sprint(statement, ": ", err)})
			} else {
				r.record.add(event{Kind: reached, Text: "tables changed", Count: 1})
			}
		})
	}
	meanwhile()
	running.Wait()
	r.record.add(event{Kind: unstuck, Node: service, Since: now()})
}

// schemaChanges alters and rebuilds each service's tables while it holds parts, and then kills a replica that holds some.
func schemaChanges(r *rig) {
	for _, service := range r.services() {
		if !r.replicated(service) {
			continue
		}
		for _, statements := range r.migrations(service) {
			replica := r.anyOf(r.processesOf(service))
			r.jam("yard")
			r.sleep(0.3, 0.4)
			r.migrate(service, statements, func() {
				r.sleep(0.3, 0.5)
				r.kill(replica)
				r.unjam("yard")
			})
			r.start(replica)
			r.sleep(6, 7)
		}
	}
}

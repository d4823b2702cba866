// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"context"
	"fmt"

	"github.com/keelwright/keelwright"
)

// In MySQL, semi-synchronous replication is a plugin. It comes under two names, or not at all, and a statement fails if
// it names a variable that the server lacks. So each session asks which its server has, and is closed once that has
// changed. See journal/mysql-as-deployed.md.

// A semiSync has a server's words for the two ends of semi-synchronous replication. They are empty if it has none.
type semiSync struct{ source, replica string }

var (
	noSemiSync    = semiSync{}
	olderSemiSync = semiSync{"master", "slave"}
	newerSemiSync = semiSync{"source", "replica"}
)

// name is that of one of the primary's variables.
func (p semiSync) name(variable string) string { return "rpl_semi_sync_" + p.source + "_" + variable }

// enabled is SQL for whether the server waits for a standby.
func (p semiSync) enabled() string {
	if p == noSemiSync {
		return "FALSE"
	}
	return "@@" + p.name("enabled")
}

// waitsForNone is SQL for whether it stops waiting while no standby is connected.
func (p semiSync) waitsForNone() string {
	if p == noSemiSync {
		return "FALSE"
	}
	return "@@" + p.name("wait_no_"+p.replica) + " = 0"
}

// hasCome is SQL for whether a plugin has been installed since. It reads a table.
func (p semiSync) hasCome() string {
	if p == noSemiSync {
		return semiSyncPlugin + ` <> ''`
	}
	return "FALSE"
}

// semiSyncPlugin is SQL for the plugin's name, or for an empty string.
const semiSyncPlugin = `COALESCE((SELECT CAST(MAX(plugin_name) AS BINARY) FROM information_schema.plugins
	WHERE plugin_name IN ('rpl_semi_sync_source', 'rpl_semi_sync_master') AND plugin_status <> 'DISABLED'), X'')`

// findSemiSync is part of a session's set-up.
func (c *session) findSemiSync(ctx context.Context) error {
	if c.semiSync = olderSemiSync; !c.store.flavor.hasPlugins {
		return nil
	}
	var plugin string
	err := scan(ctx, c.driverConn, `SELECT /*+ SET_VAR(sql_big_selects = 1) */ `+semiSyncPlugin+` LIMIT 1`, &plugin)
	c.semiSync = map[string]semiSync{"rpl_semi_sync_source": newerSemiSync, "rpl_semi_sync_master": olderSemiSync}[plugin]
	return err
}

var errPluginChanged = fmt.Errorf("%w: the server's plugin for semi-synchronous replication has just been installed or removed", keelwright.ErrConflict)

// notePluginChange has the store make its sessions again.
func (c *session) notePluginChange() error {
	c.spoiled.Store(true)
	go c.store.dropIdle() // the caller may be within package sql
	return errPluginChanged
}

// askIfPluginHasCome returns the steps that follow a vote or an outcome, and clear mayHave unless it may have. A session
// that has prepared can read no table. But the server warns of each variable in a hint, and says whether it knows it.
// The verbs are in lower case so that [joinForMySQL] adds nothing, which would replace the hints or the warnings.
func (c *session) askIfPluginHasCome(mayHave *bool) []step {
	if *mayHave = c.semiSync == noSemiSync; !*mayHave {
		return nil
	}
	var warning, unknown int
	return []step{
		ask(`select /*+ SET_VAR(rpl_semi_sync_source_enabled = 1) SET_VAR(rpl_semi_sync_master_enabled = 1) */ 1 LIMIT 1`, new(int)),
		{text: `show warnings LIMIT 2`, columns: []any{new(string), &warning, new(string)}, each: func() {
			if warning == unresolvedHint {
				unknown++
			}
			*mayHave = unknown < 2
		}},
	}
}

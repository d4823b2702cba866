package mysql

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/eventid"
)

// changeEventIDs is for [sqlwork.Session.NameEvents]. It names each row by its key, since a scan would wait for the events of other work.
func (w *work) changeEventIDs(ctx context.Context, conn *sql.Conn, changes []eventid.Change) error {
	for some := range slices.Chunk(changes, 200) {
		var cases strings.Builder
		var seqs []string
		for _, change := range some {
			fmt.Fprintf(&cases, ` WHEN X'%x' THEN X'%x'`, change.From, change.To)
			for _, seq := range change.Seqs {
				seqs = append(seqs, fmt.Sprint(seq))
			}
		}
		if len(seqs) == 0 {
			continue
		}
		if _, err := conn.ExecContext(ctx, w.store.own+`UPDATE keelwright_outbox FORCE INDEX (PRIMARY) SET id = CASE id`+cases.String()+
			` ELSE id END WHERE seq IN (`+strings.Join(seqs, ", ")+`)`); err != nil {
			return err
		}
	}
	return nil
}

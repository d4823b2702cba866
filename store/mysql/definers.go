package mysql

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
)

// While a session runs a routine or a trigger, it belongs to the user who defined that, and only that user or a
// privileged one may end it. The store must be able to, or a part that waits in such code would keep its locks. The
// privilege is asked for only where it is needed, since in MySQL it also overrides read_only. Without it the store
// refuses each statement that could reach such code, and other work goes on.

const isAnothers = `CAST(SUBSTRING_INDEX(definer, '@', 1) AS BINARY)
	<> CAST(SUBSTRING_INDEX(CURRENT_USER(), '@', 1) AS BINARY)`

// anothersCode has a query for the name of such code, and for the name by which a statement reaches it. It leaves out
// the store's own triggers, which an administrator may have made.
var anothersCode = []struct {
	query  string
	traits traits
}{
	{`SELECT routine_name, routine_name FROM information_schema.routines
		WHERE routine_schema = DATABASE() AND security_type = 'DEFINER' AND ` + isAnothers, runsAsAnother},
	{`SELECT trigger_name, event_object_table FROM information_schema.triggers WHERE event_object_schema = DATABASE()
		AND LEFT(trigger_name, 11) <> 'keelwright_' AND ` + isAnothers, runsAsAnother << onWrite},
}

// findAnothersCode comes before readCode.
func (r *surveyor) findAnothersCode(last *survey) {
	privilege := r.flavor.endsAnySession
	if r.may(privilege, "") || r.may("SUPER", "") {
		return
	}
	var name, reachedBy string
	var names []string
	for _, kind := range anothersCode {
		r.read(kind.query+` ORDER BY 1`, []any{&name, &reachedBy}, func() {
			names = append(names, quoteName(name))
			r.code.bar(reachedBy, kind.traits)
		})
	}
	if names == nil {
		return
	}
	r.anothers = needs(fmt.Sprintf("the stored code %.200s runs as another user, so the store could not end a "+
		"transaction that hangs in it. Define it as the service's user, or restart the service after this",
		strings.Join(names, ", ")), r.grant(privilege+" ON *.*"))
	if last.anothers == nil {
		slog.ErrorContext(r.ctx, "statements that could reach some stored code are refused", "error", r.anothers)
	}
}

// checkMayUpgrade is for the survey of [Open]. An earlier release ran such statements, so its replicas had better go on
// until the grant has been made. Once the tables are ours a restart must not fail, least of all while parts are held.
func (r *surveyor) checkMayUpgrade() {
	if r.anothers != nil && !r.holds(keptTable+` = 'keelwright_format'`) {
		r.problems = append(r.problems, r.anothers)
	}
}

// refuseAnothersCode also has the survey confirmed. A busy store leaves that to the votes, and none may come.
func (t *transaction) refuseAnothersCode() error {
	if s := t.store; s.isRechecking.CompareAndSwap(false, true) {
		go func() {
			defer s.isRechecking.Store(false)
			if cleared, err := s.petition(context.Background(), petition{}); err == nil && cleared.current == nil {
				_, _ = s.resurvey(context.Background()) // after a failure, the next refusal asks again
			}
		}()
	}
	return fmt.Errorf("mysql: the statement could reach another user's code, and was not run: %w", t.survey.anothers)
}

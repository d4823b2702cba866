package postgres_test

import (
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// The control is TestAFailoverKeepsEveryVote.
func TestNoVoteRestsOnAStandbyThatDoesNotSync(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "limit-11")
	pair := dialect.Pair(t)
	pair.Standby.Kill()
	sqltest.Check(t, pair.Standby.Start("fsync=off"))
	if pair.Database(t).Store().Prepare(t.Context(), sqltest.Request(1, "k")) == nil {
		t.Error("it voted prepared")
	}
}

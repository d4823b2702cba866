package postgres_test

import "testing"

func TestCallersWhoWantTheSameRowsAllCommit(t *testing.T) {
	dialect.CallersWhoWantTheSameRowsAllCommit(t)
}

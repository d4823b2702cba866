package postgres_test

import (
	"testing"

	"github.com/keelwright/keelwright/store/postgres"
)

func TestWorkAmongReplicas(t *testing.T) { dialect.Work(t) }

func TestJoinedStatements(t *testing.T) { dialect.Joined(t, postgres.OpenDB) }

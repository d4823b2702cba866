package mysql_test

import (
	"testing"

	"github.com/keelwright/keelwright/store/mysql"
)

func TestWorkAmongReplicas(t *testing.T) { dialect.Work(t) }

func TestJoinedStatements(t *testing.T) { dialect.Joined(t, mysql.OpenDB) }

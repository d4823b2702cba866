package mysql

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
)

// The server takes a procedure's metadata lock only for a function or a trigger that calls it. So the store makes such a function,
// the procedure's handle, for [pins] to open. That also locks all that the procedure could use. A handle is never run.

// handleName is that of a function in the store's own database.
func (procedure object) handleName() string {
	sum := sha256.Sum256([]byte(procedure.database + "\x00" + procedure.name))
	return fmt.Sprintf("keelwright_lock_%x", sum[:8])
}

// handleSource has a second call for the case that the name is a package's.
func (procedure object) handleSource(database string) string {
	return fmt.Sprintf("CREATE FUNCTION IF NOT EXISTS %s.%s() RETURNS INT DETERMINISTIC SQL SECURITY INVOKER "+
		"BEGIN IF FALSE THEN CALL %s.%s(); CALL %[3]s.%[4]s.x(); END IF; RETURN 0; END",
		quoteName(database), procedure.handleName(), quoteName(procedure.database), quoteName(procedure.name))
}

// handles is what a store knows of them beyond its catalog.
type handles struct {
	making  sync.Mutex // two at once would refuse each other
	givenUp sync.Map   // the names of those that it may not make, or may not see
}

// denials are the errors of a user who lacks CREATE ROUTINE, or SUPER on a server with a binary log.
var denials = []uint16{1044, 1227, 1419}

// addHandles adds those of the procedures among some objects. If it has tried to make one, it notes how that went, and the
// catalog must be read again.
func (s *Store) addHandles(ctx context.Context, c *catalog, objects map[object]bool, tried map[string]error) (stale bool, _ error) {
	own, err := s.schema(c, c.own)
	if err != nil {
		return false, err
	}
	for o := range objects {
		if o.kind != aProcedure || !s.mariaDB {
			continue
		}
		name, database := o.handleName(), own.objects[""][0].database
		_, givenUp := s.handles.givenUp.Load(name)
		failed, wasTried := tried[name]
		switch i := slices.IndexFunc(own.objects[name], func(o object) bool { return o.kind == aFunction }); {
		case i >= 0:
			objects[own.objects[name][i]] = true
		case !givenUp && !wasTried:
			stale, tried[name] = true, s.makeHandle(ctx, o.handleSource(database))
		case failed != nil && !slices.Contains(denials, number(failed)):
			return false, fmt.Errorf("mysql: making the function that locks the procedure %s: %w", o.name, failed)
		default: // even a refusal moves catalogVersion, so it is not tried again
			s.handles.givenUp.Store(name, true)
			return false, fmt.Errorf("mysql: the store may not make or see the function that keeps a migration from replacing the procedure %s as it is called: "+
				"GRANT CREATE ROUTINE, EXECUTE ON %s.* to the service's user, set log_bin_trust_function_creators if there is a binary log, and restart the service. "+
				"Or have an administrator run this, and grant that user EXECUTE on it: %s", o.name, quoteName(database), o.handleSource(database))
		}
	}
	return stale, nil
}

// makeHandle does not wait: whoever has the lock on that name has probably just made it, and is using it.
func (s *Store) makeHandle(ctx context.Context, source string) error {
	s.handles.making.Lock()
	defer s.handles.making.Unlock()
	_, err := s.outcomes.ExecContext(ctx, fmt.Sprintf(`SET STATEMENT sql_mode = '', lock_wait_timeout = 0 FOR EXECUTE IMMEDIATE _utf8mb4 X'%x'`, source))
	return err
}

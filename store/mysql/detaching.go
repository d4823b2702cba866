package mysql

import "context"

// By default MySQL detaches a transaction from its session at XA PREPARE. Under the store's load, 8.4 then corrupts its
// own heap and crashes; see journal/bugs/adopt-7-mysql-crashes-if-it-detaches-votes.md. So no part runs in a session
// that has that setting. Other sessions are let in, since they finish the parts that are held.

// stopDetaching needs a privilege that the guide does not ask for. The server's own default needs none.
const stopDetaching = `SET SESSION xa_detach_on_prepare = OFF`

var errDetaches = needs("the server detaches each transaction from its session at its vote, "+
	"which crashes MySQL 8.4 under load. Turn that off, or grant the service's user SESSION_VARIABLES_ADMIN",
	setGlobal("xa_detach_on_prepare = OFF"))

// checkDetaching is the survey's check, which tells Open and `keelwright status` what a new session would find.
func (r *surveyor) checkDetaching() {
	if r.holds(`@@global.xa_detach_on_prepare`) && !r.isAllowed(stopDetaching) {
		r.problems = append(r.problems, errDetaches)
	}
}

// refuseDetaching is the answer to a new session that has the setting. No part gets far enough to notice that the
// survey is out of date, so this renews it, for [Store.CheckFit].
func (s *Store) refuseDetaching(ctx context.Context) error {
	if s.surveyed.Load().refusal() == nil {
		_, _ = s.resurvey(ctx) // after a failure, the next session tries again
	}
	return errDetaches
}

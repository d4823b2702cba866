//go:build linux

package main

// strainScenarios have processes that are slow but alive, one row that everybody wants, and acceptors with enough threads
// to spread their links over several sockets.
var strainScenarios = []scenario{
	{"slow-coordinator", withBookings, slowAcceptors},
	{"sql-slow-replica", withSQLReplicas, slowReplicas},
	{"hot-row", onOneRow("embedded", "embedded", habits{}), rushes},
	{"sql-hot-row", onOneRow("postgres", "mariadb", habits{}), rushes},
	{"mysql-joined-hot-row", onMySQL(onOneRow("postgres", "mariadb", habits{Joined: true})), rushes},
	{"sockets-restarts", withSockets(settings{}), onSeveralSockets(restarts)},
	{"sockets-steps-chaos", withSockets(withBookings), onSeveralSockets(chaosAndBadDisks)},
	{"sockets-rotation", withSockets(settings{}), onSeveralSockets(rotation)},
	{"sockets-vandal", withSockets(settings{Habits: habits{Unsent: true}}).seeing("vandal served"), onSeveralSockets(vandalism)},
}

func onOneRow(billing, customs string, h habits) settings {
	h.Hot, h.Bookings = true, true
	return settings{Rate: 60, Stores: map[string]string{"billing": billing, "customs": customs}, Habits: h, MustSee: []string{"bookings committed"}}
}

// rushes lets hundreds of callers pile up behind a stalled service, and takes an acceptor away as they are let go.
func rushes(r *rig) {
	for _, hurt := range []func(...string){func(...string) {}, r.kill, r.pause} {
		a, service := r.anyOf(r.acceptors), r.anyOf(r.services())
		r.pause(service)
		r.sleep(1, 2)
		r.resume(service)
		hurt(a)
		r.sleep(15, 16)
		r.start(a)
		r.resume(a)
	}
}

// slowAcceptors throttles each acceptor in turn, and then kills another, so that the slow one is needed.
func slowAcceptors(r *rig) {
	for _, slow := range r.shuffled(r.acceptors) {
		func() {
			defer r.throttle(slow)()
			r.sleep(6, 7)
			r.kill(r.anyOf(without(r.acceptors, []string{slow})))
			r.sleep(6, 7)
		}()
		r.start(r.acceptors...)
		r.awaitSlack()
	}
}

// slowReplicas throttles one replica of each service, and then kills the other, to which the work has moved.
func slowReplicas(r *rig) {
	for i, suffix := range replicaSuffixes {
		var slow, quick []string
		for _, service := range r.services() {
			if r.replicated(service) {
				slow, quick = append(slow, service+suffix), append(quick, service+replicaSuffixes[1-i])
			}
		}
		func() {
			defer r.throttle(slow...)()
			r.sleep(10, 11)
			r.kill(quick...)
			r.sleep(3, 4)
		}()
		r.start(quick...)
		r.sleep(5, 6)
	}
}

const furtherSockets = "sockets beyond an acceptor's first"

func withSockets(s settings) settings {
	s.Threads = 4
	return s.seeing(furtherSockets)
}

// onSeveralSockets counts the sockets on the last acceptor's port, and then plays a script.
func onSeveralSockets(script func(*rig)) func(*rig) {
	return func(r *rig) {
		n := 0
		for socket := range socketsOn(r.port + 1) {
			if r.processes[r.acceptors[r.Acceptors-1]].hasAny(map[string]bool{socket: true}) {
				n++
			}
		}
		r.record.add(event{Kind: reached, Text: furtherSockets, Count: max(0, n-1)})
		script(r)
	}
}

//go:build linux

package main

// sqlScenarios try the calls and faults that only services on a database meet.
var sqlScenarios = []scenario{
	{"joined-careless", joinedWith(habits{Careless: true}).seeing("calls made again", "tickets replayed"), chaos},
	{"joined-grpc", joinedWith(habits{Careless: true, GRPC: true}).seeing("calls made again"), chaos},
	{"joined-halfway", joinedWith(habits{Halfway: true}).seeing(haltedInEveryWay()...), chaos},
	{"joined-grpc-halfway", joinedWith(habits{Halfway: true, GRPC: true}).seeing(haltedBy(handlerFailed), haltedBy(handlerPanicked)), chaos},
	{"joined-events", replicas(joinedWith(habits{Events: true})).seeing("events published"), relaysFail},
	{"joined-locks", joinedWith(habits{Seats: true}).seeing("sailings sold out"), blackout},
	{"joined-reserve-halfway", reserving(habits{Halfway: true}).seeing(haltedBy(handlerFailed)), chaos},
	{"joined-reserve-replicas", reserving(habits{}), replicasAndServers},
	{"sql-unplugged", linked(replicas(withSQLBookings)), replicasLoseDatabases},
	{"reserve-unplugged", linked(withReservations), replicasLoseDatabases},
	{"sql-database-outage", withSQLBookings, databaseOutage},
	{"joined-database-outage", withJoinedCalls, databaseOutage},
	{"sql-failover", withStandbys, failovers},
	{"mariadb-failover", withMariaDBStandby, mariaDBFailover},
	{"sql-unsafe-servers", onEveryDatabase.seeing("servers that stopped syncing"), unsafeServers},
	{"sql-schema", replicas(withSQLBookings).seeing("tables changed"), schemaChanges},
	{"reserve-schema", withReservations.seeing("tables changed"), schemaChanges},
	{"sql-unruly", settings{Rate: 200, Stores: onDatabases.Stores, Habits: habits{Unruly: true}}.seeing("handlers that tried to commit"), restarts},
}

var withStandbys = settings{
	Rate:     200,
	Stores:   map[string]string{"billing": "postgres", "vessel": "reserve", "yard": "embedded"},
	Habits:   withReservations.Habits,
	Standbys: true,
	MustSee:  []string{"bookings committed", "failovers"},
}

var (
	withMariaDBStandby = settings{Rate: 200, Stores: map[string]string{"customs": "mariadb", "yard": "embedded"}, Standbys: true, MustSee: []string{"failovers"}}
	onEveryDatabase    = settings{Rate: 200, Stores: map[string]string{"billing": "postgres", "customs": "mariadb", "vessel": "reserve"}}
)

func joinedWith(h habits) settings {
	s := withJoinedCalls
	s.Habits = h
	s.Habits.Bookings, s.Habits.Joined = true, true
	return s
}

func reserving(h habits) settings {
	s := joinedWith(h)
	s.Stores, s.Habits.Scarce, s.MustSee = withReservations.Stores, true, []string{"bookings committed", "keys repeated", "writes read", "sailings sold out"}
	return s
}

func replicas(s settings) settings {
	s.Replicas = true
	return s
}

func linked(s settings) settings {
	s.Linked = true
	return s
}

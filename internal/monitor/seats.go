package monitor

import "github.com/keelwright/keelwright/internal/admin"

func (o output) seats(s admin.Status) {
	var seats admin.Seats
	if s.Seats != nil {
		seats = *s.Seats
	}
	o.gauge("empty_seats", "Members of its even group that have been silent for long enough to be replaced by a spare.", float64(len(seats.Empty)))
	o.gauge("spares", "Machines that wait for a seat in its group, and could be given one.", float64(len(seats.Spares))*bit(seats.Obstacle == ""))
	o.gauge("filling_seat", "1 while it copies what its seat's earlier disk held.", bit(s.Recovering))
}

// standby is all that a machine without a seat has to tell.
func (o output) standby(s *admin.Standby) {
	o.gauge("standby", "Only a spare has this. It is 1 while a member of its group answers it.", bit(s.Heard))
}

package reserve

// A Counter is a column of numbers that [Hold.Take] takes from, such as a vessel's free slots.
//
// The column goes down when a part is reserved, and goes up again if the part aborts. So it always shows
// what can still be sold, and to write back a value that was read earlier would lose reservations.
// So a trigger refuses any other change to the column or to the row's key, unless its transaction has run
// SET LOCAL keelwright.adjusting = on. While a part has taken from the row, the writer must also state what
// it adds, as with SET LOCAL keelwright.difference = 20, and the trigger refuses any other change.
//
// The difference applies to every counter of each row that is updated, and is 0 for a change to other columns. If
// counters change by different amounts, name them all, as in 'free=-1, plugs=0'. A write that makes another difference
// fails with serialization_failure. With no difference stated, any value may be set, but a row that a held part has
// taken from gives lock_not_available.
type Counter struct {
	Table  string   // as it would be written in SQL, with or without a schema
	Column string   // of an integer or numeric type
	Key    []string // the columns of a primary key or a unique index
	Min    int64    // the column is never taken below this
}

// A Unique is a table in which [Hold.Claim] inserts a row if its key is free, such as a berth on a day.
//
// The row is inserted when the part is reserved, and deleted if the part aborts. So the table's own
// unique index also keeps out those who write to it directly. While it is held, another part that
// changes it, takes from it or refers to it by a foreign key gets [keelwright.ErrConflict], and any other writer gets lock_not_available.
type Unique struct {
	Table   string
	Key     []string // the columns of a primary key or a unique index
	Columns []string // any others that get a value

	// Confirmed optionally names a boolean column that is false while the row is held, and true once it
	// has committed, for readers who must tell the two apart.
	Confirmed string
}

// Rows are what [Hold.Insert] adds to a table on a commit, such as bookings or an outbox's messages.
// Nobody sees one sooner.
//
// A commit must not fail, so before it votes the store inserts the row and rolls that back.
// It also keeps other parts from holding a
// row with the same values in a unique index of plain columns. It cannot do so for a partial index, an index of
// expressions or an exclusion constraint, so [Open] refuses a table that has one. While a row is held, a trigger
// and a foreign key of the store's keep the application from taking its key or deleting its parent.
type Rows struct {
	Table   string
	Columns []string
}

// A Custom is a reservation whose SQL the application writes. [Hold.Run] gives it arguments, which each
// statement may use as $1, $2 and so on. Each is one statement, and may be empty. For more than that, call
// a function: SELECT reserve_cargo($1, $2).
//
// The statements run in the batch's transaction, at READ COMMITTED, and those of one service run one at a
// time. One that fails is rolled back without harm to the other parts. Confirm and Cancel may also be run in trial, beside others, and rolled back.
type Custom struct {
	// Name is saved with each held part, so that any replica can finish it, and must not change.
	Name string

	// Reserve runs before the vote. It must make sure that Confirm and Cancel will succeed, whatever other
	// parts do meanwhile. The part is declined if the statement neither changes nor returns a row, or
	// if it calls RAISE EXCEPTION, whose message the client then gets. RAISE lock_not_available makes the
	// vote [keelwright.ErrConflict] instead, which the client retries.
	Reserve string

	// Declined is the reason that the client gets when Reserve finds no row.
	Declined string

	// Confirm takes effect exactly once if the part commits, and Cancel if it aborts. After an error the part
	// stays held, and the statement is tried again.
	Confirm, Cancel string

	// Replaces lists other versions of this Custom whose held parts it may finish. A version is another if
	// an argument's type differs, or the text of Reserve, or that of the first statement to use an argument. The
	// arguments might then mean something else, so a replica leaves such a part held, with an error that gives the number to list.
	Replaces []uint32
}

func (c *Counter) apply(s *settings) { s.declared = append(s.declared, c) }
func (u *Unique) apply(s *settings)  { s.declared = append(s.declared, u) }
func (r *Rows) apply(s *settings)    { s.declared = append(s.declared, r) }
func (c *Custom) apply(s *settings)  { s.declared = append(s.declared, c) }

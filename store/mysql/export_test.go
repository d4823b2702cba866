package mysql

var (
	Split    = split
	IsOfLife = isOfLife
)

// PretendTestedUpTo has the stores take a later series of MySQL for untested, until undo is called.
func PretendTestedUpTo(major, minor int) (undo func()) {
	was := mySQL.newest
	mySQL.newest = release{major, minor}
	return func() { mySQL.newest = was }
}

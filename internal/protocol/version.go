package protocol

// A Version numbers a format of the messages. Package wire has the formats, and says how to add to them.
type Version uint8

// The versions that this build reads and writes.
const (
	Version5 Version = 5 // that of release 3970b333
	Version6 Version = 6 // that of release aeb32630
	Version7 Version = 7

	OldestVersion, LatestVersion = Version5, Version7
)

// Speaks reports whether the peer knows the fields and messages that a version has added. One that does not is sent
// none of those messages, and such a field is zero in whatever passes between us.
func (i *Identity) Speaks(v Version) bool { return i.Version == 0 || i.Version >= v }

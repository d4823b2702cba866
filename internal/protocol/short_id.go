package protocol

import "bytes"

// Builds up to df0bf7a made ids of 28 bytes. `keelwright upgrade-store` keeps them, in the ledger and in the records
// of keys, behind a prefix that stands where the series does. No acceptor can open that series, since no group has 16 members.
const (
	ShortIDPrefix = "\xff\xff\xff\xff\xff\xff\xff\xff"
	ShortIDBytes  = IDBytes - len(ShortIDPrefix)
)

// Short returns the id as an earlier build made it, if one did. Such a transaction was decided by a cluster that is gone.
func (id ID) Short() (short []byte, ok bool) {
	b := id.Bytes()
	return bytes.CutPrefix(b[:], []byte(ShortIDPrefix))
}

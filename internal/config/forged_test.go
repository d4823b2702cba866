package config

import (
	"encoding/asn1"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

// Anybody with a session may send a list, and it is read on the thread that decides transactions.
// Allocations stand in for time: reading makes several for each key.
func TestAForgedTrustListIsNotRead(t *testing.T) {
	type trustBody struct {
		Cluster string
		Version int64
		CAs     [][]byte
		Revoked []pki.KeyID
	}
	type signedTrust struct{ Body, Signature []byte }
	a := must(NewAuthority(oneAddress))
	keyring := NewKeyring(must(a.Client("web")), time.Now)
	for name, body := range map[string]trustBody{
		"oversized": {a.Cluster, -1, nil, make([]pki.KeyID, pki.MaxTrustBytes)},
		"old":       {a.Cluster, -1, nil, make([]pki.KeyID, pki.MaxTrustBytes/4)},
		"new":       {a.Cluster, 99, [][]byte{a.Trust().CAs[0].Raw}, make([]pki.KeyID, pki.MaxTrustBytes/4)},
	} {
		forged := must(asn1.Marshal(signedTrust{Body: must(asn1.Marshal(body))}))
		var err error
		if allocations := testing.AllocsPerRun(1, func() { err = keyring.Offer(forged) }); allocations > 1000 {
			t.Errorf("%s: %v allocations", name, allocations)
		}
		if (err == nil) != (name == "old") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

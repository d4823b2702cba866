package pki

import (
	"crypto/x509"
	"encoding/hex"
	"slices"
)

// A copy of the authority cannot list the keys that another copy has issued. So each certificate also
// names its holder's term, which goes on the trust list as a key does. Revoking a holder ends its
// term, and with it every key of that term, whichever copy issued it. Later keys begin the next.

// Terms returns a holder's terms under one CA: those that the list has ended, and the current one.
func (t *Trust) Terms(ca KeyID, holder string) (ended []KeyID, current KeyID) {
	for {
		if current = nthTerm(ca, holder, len(ended)); !t.Revokes(current) {
			return ended, current
		}
		ended = append(ended, current)
	}
}

func nthTerm(ca KeyID, holder string, n int) KeyID {
	return listEntry("keelwright term\x00%s\x00%s\x00%d", ca, holder, n)
}

// maxFormerTerms bounds a search, since the list drops the ended terms of a CA that has gone.
const maxFormerTerms = 8

// RevokesFormer reports whether a term was a holder's under a CA that has gone, and that holder has been revoked under a later one.
func (t *Trust) RevokesFormer(term KeyID, holder string) bool {
	if !slices.ContainsFunc(t.CAs, func(ca *x509.Certificate) bool { return t.Revokes(nthTerm(KeyOf(ca), holder, 0)) }) {
		return false
	}
	for n := range maxFormerTerms {
		if slices.ContainsFunc(t.Revoked, func(ca KeyID) bool { return nthTerm(ca, holder, n) == term }) {
			return true
		}
	}
	return false
}

// TermOf returns the term that a certificate names, if any.
func TermOf(cert *x509.Certificate) KeyID {
	if term := KeyID(cert.Subject.SerialNumber); term.Valid() && !External(cert) {
		return term
	}
	return ""
}

// SplitTerm parts a key from the term, if any, that is written straight after it.
func SplitTerm(both string) (key, term KeyID) {
	n := min(len(both), hex.EncodedLen(16))
	return KeyID(both[:n]), KeyID(both[n:])
}

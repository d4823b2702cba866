package pki

import (
	"encoding/asn1"
	"errors"
	"fmt"
)

// FormatVersion is that of trust lists, and of the profiles and authorities that hold them. One
// that states none has version 1.
const FormatVersion = 1

// ErrVersion means that a profile, an authority or a trust list is in a format that this build
// does not read.
var ErrVersion = errors.New("unknown format")

// checkTrustVersion looks at nothing but the version, since another version may have any fields. As in
// X.509, it is an integer that leads the outer sequence, and is left out when it is 1.
func checkTrustVersion(signed []byte) error {
	var head struct {
		Version int `asn1:"optional,default:1"`
	}
	if _, err := asn1.Unmarshal(signed, &head); err != nil {
		return nil // ParseTrust says that it is malformed
	}
	return CheckVersion("the trust list", head.Version)
}

// CheckVersion returns an [ErrVersion] that names what was read, unless this build reads its version.
func CheckVersion(what string, version int) error {
	if version != FormatVersion {
		return fmt.Errorf("%w: %s has version %d and this build reads version %d; run the release that wrote it", ErrVersion, what, version, FormatVersion)
	}
	return nil
}

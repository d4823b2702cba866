package cluster

import (
	"encoding/asn1"
	"errors"
	"fmt"

	"github.com/pelletier/go-toml/v2"
)

// formatVersion is that of profiles, authorities and trust lists. One that states none has version 1.
const formatVersion = 1

// ErrVersion means that a profile, an authority or a trust list is in a format that this build
// does not read.
var ErrVersion = errors.New("unknown format")

// checkFileVersion looks at nothing but the version, since another version may have any keys.
func checkFileVersion(text []byte) error {
	head := struct {
		Version int `toml:"version"`
	}{Version: 1}
	if toml.Unmarshal(text, &head) != nil {
		return nil // decode says where
	}
	return checkVersion("the file", head.Version)
}

// checkTrustVersion is like checkFileVersion. As in X.509, the version is an integer that leads the
// outer sequence, and is left out when it is 1.
func checkTrustVersion(signed []byte) error {
	var head struct {
		Version int `asn1:"optional,default:1"`
	}
	if _, err := asn1.Unmarshal(signed, &head); err != nil {
		return nil // parseTrust says that it is malformed
	}
	return checkVersion("the trust list", head.Version)
}

func checkVersion(what string, version int) error {
	if version != formatVersion {
		return fmt.Errorf("%w: %s has version %d and this build reads version %d; run the release that wrote it", ErrVersion, what, version, formatVersion)
	}
	return nil
}

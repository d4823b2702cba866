package config

import (
	"github.com/pelletier/go-toml/v2"

	"github.com/keelwright/keelwright/internal/pki"
)

// checkFileVersion looks at nothing but the version, since another version may have any keys.
func checkFileVersion(text []byte, newest int) error {
	head := struct {
		Version int `toml:"version"`
	}{Version: 1}
	if toml.Unmarshal(text, &head) != nil {
		return nil // decode says where
	}
	if head.Version == newest {
		return nil
	}
	return pki.CheckVersion("the file", head.Version)
}

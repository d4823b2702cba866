package failstop

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// CheckFormat reads Pebble's format from the name of its marker, since Pebble's own error for an unknown
// one cannot be told from damage.
func CheckFormat(dir string, names []string) error {
	for _, name := range names {
		var move, version pebble.FormatMajorVersion
		if n, _ := fmt.Sscanf(name, "marker.format-version.%d.%d", &move, &version); n == 2 && (version < pebble.FormatMinSupported || version > pebble.FormatNewest) {
			return fmt.Errorf("%s has Pebble's format %d, and this build cannot read it; run the release that wrote it", dir, version)
		}
	}
	return nil
}

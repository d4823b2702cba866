//go:build !unix

package provision

import (
	"errors"
	"io/fs"
)

func giveLike(string, fs.FileInfo) error { return errors.ErrUnsupported }

//go:build !linux

package history

import "os"

const mapPopulate = 0

func allocate(file *os.File, offset, length int64) error {
	_, err := file.WriteAt(make([]byte, length), offset)
	return err
}

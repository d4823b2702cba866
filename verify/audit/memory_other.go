//go:build linux && !amd64

package main

import "errors"

type image struct{}

func takeImage(int) (*image, error) {
	return nil, errors.New("a snapshot of memory can be taken only on amd64")
}

func (*image) restore() error { return errors.ErrUnsupported }

func execWithoutAIO([]string) error { return errors.ErrUnsupported }

package lab

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// A bundle is a host's result: the folders of its lives, in one file that is easy to copy.
const bundleExtension = ".tar.zst"

// pack makes the bundle appear whole or not at all.
func pack(dir, bundle string) error {
	file, err := os.Create(bundle + ".part")
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return errors.Join(err, file.Close())
	}
	archive := tar.NewWriter(compressor)
	if err := errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), compressor.Close(), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), bundle)
}

// unpack reads a bundle from a path or an HTTP URL into a new directory.
func unpack(ctx context.Context, source, dir string) error {
	in, err := openBundle(ctx, source)
	if err != nil {
		return err
	}
	defer in.Close()
	decompressor, err := zstd.NewReader(in)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			_, err = io.Copy(io.Discard, decompressor) // the checksum comes last
			return err
		case err != nil:
			return err
		case !filepath.IsLocal(header.Name):
			return fmt.Errorf("it names %q, which is outside it", header.Name)
		case header.Typeflag == tar.TypeReg:
			if err := writeFile(filepath.Join(dir, header.Name), archive); err != nil {
				return err
			}
		}
	}
}

func openBundle(ctx context.Context, source string) (io.ReadCloser, error) {
	if !strings.HasPrefix(source, "http://") && !strings.HasPrefix(source, "https://") {
		return os.Open(source)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response.Body, nil
}

func writeFile(path string, from io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	return errors.Join(err, file.Close())
}

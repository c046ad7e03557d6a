package workload

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
)

// ErrNoXZ says that the reference size cannot be measured on this machine. A drill can go on without it.
var ErrNoXZ = errors.New("the reference size needs the xz command, which is not installed")

// ReferenceSize is the size of the events' lines as one xz -6 stream. That takes minutes for a million events, so
// the answer is kept in cacheDir, if one is given, under the hash of the lines.
func ReferenceSize(ctx context.Context, src Source, cacheDir string) (int64, error) {
	if cacheDir == "" {
		return compress(ctx, src)
	}
	sum := sha256.New()
	if err := Dump(sum, src); err != nil {
		return 0, err
	}
	path := filepath.Join(cacheDir, fmt.Sprintf("xz6-%x", sum.Sum(nil)))
	text, _ := os.ReadFile(path) // no answer, or a torn one, is measured again
	if size, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return size, nil
	}
	size, err := compress(ctx, src)
	if err != nil {
		return 0, err
	}
	if err := os.MkdirAll(cacheDir, 0o700); err != nil {
		return size, err
	}
	return size, os.WriteFile(path, strconv.AppendInt(nil, size, 10), 0o600)
}

func compress(ctx context.Context, src Source) (int64, error) {
	// With threads, xz cuts its input into blocks and the result grows, which would make every target easier.
	xz := exec.CommandContext(ctx, "xz", "-6", "--threads=1", "--stdout")
	if xz.Err != nil {
		return 0, ErrNoXZ
	}
	var size byteCount
	xz.Stdout = &size
	xz.Env = []string{} // XZ_OPT must not change the measure
	in, err := xz.StdinPipe()
	if err != nil {
		return 0, err
	}
	if err := xz.Start(); err != nil {
		return 0, err
	}
	if err := errors.Join(Dump(in, src), in.Close(), xz.Wait(), ctx.Err()); err != nil {
		return 0, fmt.Errorf("measuring the reference size: %w", err)
	}
	return int64(size), nil
}

type byteCount int64

func (c *byteCount) Write(b []byte) (int, error) {
	*c += byteCount(len(b))
	return len(b), nil
}

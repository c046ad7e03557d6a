package main

import (
	"fmt"
	"io"
	"sync/atomic"
)

// A notingWriter remembers its first failure, so that no command succeeds with its result unwritten.
type notingWriter struct {
	to     io.Writer
	failed atomic.Pointer[error]
}

func (w *notingWriter) Write(p []byte) (int, error) {
	n, err := w.to.Write(p)
	if err != nil {
		w.failed.CompareAndSwap(nil, &err)
	}
	return n, err
}

func (w *notingWriter) failure() error {
	if err := w.failed.Load(); err != nil {
		return fmt.Errorf("the output could not be written: %w", *err)
	}
	return nil
}

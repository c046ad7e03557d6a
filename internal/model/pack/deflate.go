package pack

import (
	"bytes"
	"compress/flate"
	"io"
	"sync"
)

// Making a deflater costs more than deflating a short chart.
var deflaters = sync.Pool{New: func() any { return must(flate.NewWriter(nil, flate.DefaultCompression)) }}

// Deflate compresses bytes.
func Deflate(data []byte) []byte {
	var packed bytes.Buffer
	w, _ := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&packed)
	// The writer is in memory, so nothing here can fail.
	_, _ = w.Write(data)
	_ = w.Close()
	return packed.Bytes()
}

// Inflate undoes Deflate. It stops after so many bytes.
func Inflate(packed []byte, limit int64) ([]byte, error) {
	return io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), limit))
}
